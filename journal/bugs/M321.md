# M321: One node's wrong clock changes `now()`, and so the answer

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who runs the recorded check found it on real processes. Through a node that was three hours behind, a count of the last hour's rows was 4 and not 1. A job's `now()` was that of whichever node took its submission.

## The fix, what it cost, and the test

See [M322](M322.md), whose reproduction has this case.
