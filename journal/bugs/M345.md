# M345: A failed load is forgotten while its site is left out of the declaration

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it. A site's load failed, the table was declared without the site, another site loaded, and the site was declared again. Jobs then finished without the failed files.
`OpenSetbacks` hid the failures of a site that is left out, and every write of the list wrote back what it gave.

## The fix

Writes keep all that is unsettled (`Table.unsettled`), and only readers pass over a site that is left out. Such a site can `forgo` its files meanwhile.

## What it cost

Loads that were refused while the site was left out also hold jobs once it is declared, until they are repeated or forgone.

## The test

`TestAFailedLoadIsOwedAgainOnceItsSiteIsDeclaredAgain` in `internal/ledger`. It was seen to fail without the fix.

## Attempts to break it

On real nodes, an independent tester left the site out of the declaration, and then made a load, a failed load, a `forgo` and a drop at the other site, and set a retention policy. Once the declaration was ended, the failure held the job again.
A `forgo` at the site while it was left out released the job for good.
