# M26: A removal goes by a reading that is old, or that has read nothing

Kind: lost data
Status: fixed

## How it showed, and its cause

Two holes in the fix of [B1](B1.md). A reading of over a minute was not repeated, and a waiting `braid drain` kept it alive for days. And the lead's list said which files the leaving node had. While that node
connected again it was on no list, so nothing was read, and that counted as proof.

## The fix

A removal always reads afresh (`membership/proof.go`). One that was refused or broken off is taken up again only within a tenth of the time that it has read. The leaving node itself says which files it has, and
no answer is no proof (`membership/files.go`).

## What it cost

`braid remove` takes as long as the drain's reading did, which at a large site may be hours. The call `store.Aside` has become `store.Kept`. A copy can still rot between its own reading and the end of the others'.

## The test

`TestWhenWhatHasBeenReadIsReadAgain` and `TestWhatALeavingNodeHasIsReadBackWhateverItsLeadLists`, in `internal/serve/membership`, which were seen to fail without the fix.
`TestARemovalThatWasRefusedIsTakenUpAgainOnlySoonAfter` guards the limit.

## Attempts to break it

An independent reader corrupted one of three nodes after the drain of another had ended. `braid remove` was refused, and named the tables, until the copies had been made again. The third node was then corrupted, and the table still had every row.
