# Y23: A site that stops padding splits its own months

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 59 ("`hour=05` after `hour=5`, at any site"). After `month=01/day=07`, a new exporter writes `month=1/day=8`. At another site that is refused; at the same site it loads.
The column is text, so `month = '01'` leaves out the new days, and `GROUP BY month` gives January twice.
Cause: `checkSpelling` in `internal/ledger/partition_names.go` fills `padded` from other sites alone, and compares the site's own only as whole names.
Fix: put the site's own terms there too. Better, make `month`, `day` and `hour` integers however they are padded; now the first load decides.

## The fix

In a text column, a value that looks like one which the table has, and is spelled otherwise, is refused at any site. So is `month=2` after `month=01`, which a filter on `'02'` would miss. [The design](../partition-values.md) has the rule and its options.

## What it cost

Text labels such as `007` and `7` need `--append` once, if they come in different loads.

## The test

`TestAPartitionThatTheSiteMayHaveUnderAnotherNameIsRefused` in `internal/ledger`. The script in `check/bugs` plays it on real nodes.
