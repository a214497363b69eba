# M471: Just after a restore, the doctor passes a ledger with one voter among three sites

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the operator's tools saw it once. The doctor warned of too few voters only if a learner was waiting for its vote, and just after a restore there is no learner yet.
By reading, it also passed a cluster that had just grown to three sites while one still had most of the votes. In both cases the loss of that site stops the ledger.

## The fix

The doctor compares the ledger's members with the sites in service. With three or more it warns while any site has half of the votes, and with two while the ledger has only one member.

## What it cost

After a restore, or when a site joins, the doctor passes some seconds later than it did.

## The test

Three new cases of `TestEachHarmIsFoundOnceAndHasAdvice` in `internal/serve/survey`, which failed without the fix. After a real restore the doctor passed with one voter without the fix, and only with three with it. The set-up of [another test](../changed-tests/third-fops.md) changed.

## Attempts to break it

An independent tester restored three real sites from a backup and asked the doctor until it passed, after 14 s. The restored node was then killed at once, and another site still answered a query.
The doctor also passed within 5 s on clusters that had grown to two, three and four sites, or shrunk to three and two.
