# M2366: Without a residency rule, a load and a failed cast put a site's values on other sites' disks

Kind: security
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under R21 and R23.
The README says that only partial results, and the rows that a join or a sort needs, leave a site. But the ledger has each column's least and greatest value in each load, and each job's error with any value that it quotes.
An output's second copy also goes to another site, even for `CREATE TABLE ... AS FROM t` over one site's rows. [The design](../../docs/design.md#what-leaves-a-site) says all this.

## The fix

By default a load's record has only the first three characters of the bounds of a text or a UUID (ledger/public_bounds.go), and an error has only as many of the value that it quotes (site/shorten.go, and attach/withhold.go for an attached file's bad line).
[The decision](../values-that-leave.md) has the options and the costs. The bounds of numbers and dates are [M2900](M2900.md). An output's second copy is the brief's third promise, and stays.

## The test

`check/bugs/M2366_values_leave_their_site_without_a_query_that_sends_them.py`, `TestALoadsRecordHasOnlyTheStartOfATextsBounds` and `TestAnErrorLeavesItsNodeWithOnlyTheStartOfAValue`.
