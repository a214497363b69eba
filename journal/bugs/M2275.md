# M2275: Two downloads to one prefix mix in a store that ignores `If-None-Match`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

[M657](M657.md) and [M1061](M1061.md) left it as a limit. In such a store, a writer that had found the prefix empty wrote over the parts of one that had meanwhile succeeded, and both reported success.

## The fix

A writer to S3 first puts an empty claim under a name of its own, and then lists the prefix (`origin/bucket_claim.go`). That takes no conditional write, only a listing that shows what has been written.
Of two that see each other's claims, the one whose name sorts first goes on. The claim is removed after the marker is written.

Two other designs were not built. Testing the store and refusing one that ignores the header would end lone downloads that have always worked there.
M1061 turned down a claim that has one name and stays, and that one would itself need the header.

## What it cost

Two more requests for each download. A user who may not delete leaves the claim, which readers pass over as they do `_SUCCESS`. A bucket with versions keeps a deletion marker.
A store that neither heeds the header nor lists new objects at once gives two writers no way to learn of each other.

## The test

`TestTwoOutputsAreKeptApartInAStoreThatIgnoresTheConditionOnAWrite` in `internal/source/origin` holds one writer at each step while the other runs, and fails without the fix.
`TestOfTwoOutputsThatSeeEachOthersClaimsOneIsWritten` covers a tie. They use a store on loopback, and no real one was tried.
