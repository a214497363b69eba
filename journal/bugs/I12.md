# I12: One voter whose disk hangs cuts its whole site off from the ledger

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Promise 22: "The ledger goes on without a minority of its voters ... and replaces such members." One voter of five has a frozen disk. Every submission at its site then fails with "the ledger did not answer",
for as long as the fault lasts, although the other four voters are well, and the doctor says "5 of 5 voters of the ledger serve". The site can submit again once that node is paused altogether.
Each site's voter has one such disk, so this is less likely than I7, but it stops all of that site's commands.
Cause: a member says that it is `Serving` and `Led` from its child's reports, whether or not it applies anything (`hear`, internal/ledger/voter/tenure.go:93). So `good` (internal/ledger/voter/finder.go:112) keeps the site's nodes with it, and the steward never replaces it.
Fix: `keepMarks` already syncs a file twice a second. Answer `Unfit` while that is some seconds overdue.
Evidence: reproduced 2 of 2 times with I12_voter_with_a_hung_disk_stops_the_ledger.py.

## The fix

See [H14](H14.md) for the member, and [H12](H12.md) for its node.

## What it cost

See there.

## The test

Those of H14 and H12. The reproduction printed BUG before, and is right now.

## Attempts to break it

An independent reader delayed every sync of a node that led and voted by 8 s, which is too little to count as hung. That broke it: see [M185](M185.md) and [M188](M188.md), which are fixed.
