# M2802: A large `GROUP BY` loses groups if its `HAVING` compares a total with a quoted number that has more places than the total

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, by reading the rules that only large inputs reach.

## How it showed

Two sites on a link of 8 Mbps each have 150,000 customers. Ten customers have 16.67 at each site, in a `DECIMAL(9, 2)`.
`HAVING sum(amount) >= '33.343'` gives those ten in DuckDB, which casts the text to 33.34. Braid gives no rows, and no warning. With `--placement priced,no-bars` it gives the ten.
The same happens for `sum(n) >= '50.4'` and `sum(n) = '50.4'` on integers. It takes no fault, and shows every time. Only groups at the threshold whose totals are spread evenly over the sites are lost.

## The promise

1 and 1a: the answer is DuckDB's under every rule.

## The cause

`boundsOf` (internal/plan/rewrite/thresholds.go) takes a text literal for a number if it parses as one, and `markHaving` casts it straight to `DOUBLE`.
The filter itself casts it to the total's type, which may round it down. So `candidates` (internal/plan/split/threshold.go) demands more of a site than the filter needs.

## The fix

`boundsOf` passes over a text literal, for ranks as well as totals.

## What it cost

A quoted threshold no longer saves bytes.

## The test

`check/bugs/M2802_quoted_threshold_drops_groups.py`, which shows the bug without the fix.
