# Z15: A private voter whose disk is replaced is never given a new seat

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. The ledger stayed a voter short, and the doctor never passed. Seats were offered only to a site's gateways and its lead, and each of those had one.

## The fix

If a site has lost a voter and none of those nodes is free, the leader asks the site's lead for its other live nodes, and offers the seat to one of them (`candidate` in `voter/steward.go`).

## What it cost

A private node may now succeed an open one, and its member's traffic then passes through a gateway.

## The test

`TestAPrivateVoterIsReplacedThoughEveryOpenNodeOfItsSiteHasASeat`.
`check/bugs/Z15_private_voter_is_never_replaced.py` plays it on real processes.
