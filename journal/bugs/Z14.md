# Z14: One failed read at a start keeps a voter out until its next

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. Two of three voters restarted while `marks` or `seat.json` gave `EIO`, and the ledger stayed down. The first counted as an old disk, and the second as no seat.

## The fix

A member reads `marks` again until it can. Meanwhile it vouches for no other voter's disk, since it does not know what it has heard from them.
A node that cannot read `seat.json` does not start, and its unit starts it again. [The list of failed reads](failed-reads.md) has the other places.

## What it cost

If `seat.json` can never be read again, the node stays down until the operator deletes that file, as the error says. Before, it got a new seat by itself.

## The test

`TestAMemberWaitsForAFileThatCannotBeReadAndKeepsItsSeat`, `TestAVoterThatHasNotReadItsMarksVouchesForNoDisk` and `TestASeatThatCannotBeReadIsNotGivenUp`.
`check/bugs/Z14_one_failed_read_at_a_start_keeps_a_voter_out.py` plays it on real processes.
