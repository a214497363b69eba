# M321: One node's wrong clock changes `now()`, and so the answer

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who runs the recorded check found it on real processes. Through a node that was three hours behind, a count of the last hour's rows was 4 and not 1. A job's `now()` was that of whichever node took its submission.

## The fix, what it cost, and the test

See [M322](M322.md), whose reproduction has this case.

## Attempts to break it

An independent tester set one real node's clock, and then a whole site's, three hours wrong, and a job's `now()` was right while all three sites were up.
But a Postgres client's `SELECT now()`, which is no job, was three hours behind (M481), and so was a job's after the node had been alone, or while another site was down (M480).
