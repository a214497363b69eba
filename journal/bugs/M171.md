# M171: Draining a voter can give one of three sites most of the votes

Kind: broken promise
Status: fixed

## How it showed, and its cause

A test over random members showed three ways past the fix of [C12](C12.md). While a site's only voter was being drained and its successor could not vote yet, the votes were shared among the other two sites,
so that one had half or most. A site that had half between two steps kept it for as long as any member was catching up or silent. And a dead voter was always removed before its successor was promoted, even where the other order gives no site half.

## The fix

A voter that is leaving keeps its vote until the votes can be balanced without it. Of the steps that are due, the one is taken that leaves the heaviest site lightest. A site that has half loses a vote
at once, provided that most of the remaining voters serve (`nextStep` in `voter/seating.go`). [C12](C12.md) says why half for a moment cannot be avoided.

## What it cost

The drain of a site's only voter waits while no other node of that site can take the vote, if the votes cannot be balanced without that site. So does the drain of one of four sites, while one that has no vote is dark.

## The test

`TestNoStepGivesOneOfThreeSitesMostVotes` and two new cases of `TestSeating`, which failed without the fix.

## Attempts to break it

An independent reader drained one of four real sites while the only one without a vote was down. The drain waited, and ended within seconds of that site's return. It did not say what it waited for, and now points to `braid doctor`, which does.
Two more of those sites were then drained, and neither drain waited. The random tests passed 30,000 cases each, and `TestNoStepGivesOneOfThreeSitesMostVotes` failed with the fix undone.
