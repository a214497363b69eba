# C12: A site that is dark for a minute gives another most of the votes, and that one's loss then ends the ledger

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/ledger.md: three sites go on without "any one site", even with 3 voters. Site a has three nodes, and b and c have one each, or only one that is not private. When b is cut off for over a minute, its vote goes to a's spare member, so a has two of three. If a is lost before b has been seated again, b returns with its disk whole, yet the ledger is dead for good. No job runs and no table can be read until a restore, which may lack the last writes. Had the vote stayed, b and c would have gone on, as they do after a cut of 20 s. The brief calls dark sites routine.

Cause: ledger/voter/seating.go:88 prefers any live member to a lost one. Fix: with three or more sites, never promote a member if its site would then have half of the votes.

Evidence: reproduced 2 of 2 times with C12_one_site_gets_most_votes.py.

## The fix

If the members that can vote are at three sites or more, the voters are chosen so that no site has half of the votes (`chooseVoters`). A dark site then keeps its vote.
The steps between two such choices are the subject of [M171](M171.md).

## What it cost

While one of three sites is dark, a ledger of three voters stops if a second voter dies, until that one is back. Before, a spare member took the vote after a minute.

## The test

Two cases in `TestSeating`, which failed without the fix.

## Attempts to break it

A test over random members found that draining a site's only voter could still give another site most of the votes, and that half could last for minutes ([M171](M171.md)).
The recorded check's "two of three votes" in seed 6002 was a fault of the listing ([M100](M100.md)).

## What cannot be fixed

Half for a moment. Etcd's server has no call that changes two votes at once. Three voters at three sites can become only two, or four of which one site has two, and either way a site has half.
A commit needs more than half, so every write is still at two sites, and nothing confirmed is lost. If that site is lost for good before the next step, which follows within seconds, the ledger needs a restore.
