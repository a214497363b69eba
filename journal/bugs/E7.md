# E7: A job does not wait for a named date unless the optimizer moved that filter to the scan

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md: a filter that "names dates, with =, IN or two bounds" needs each of them, and "the constants may come from a subquery or a WITH entry without FROM". Only conditions that reached the scan count. These did not: `day IN (SELECT wanted FROM params)`,
`params` as VALUES or by LEFT JOIN, and `day = ANY ([...])`; a plain `WHERE day = ...` in a SELECT that is not split (PIVOT, COLLATE, `json_group_array`) and has USING, an outer join or `params`; a filter above a window or a FULL JOIN; and a day-over-day self join of one WITH entry.
Each finished on one site's rows. Such reports are common in a night.

Cause: internal/plan/partitions.go:59 reads only `Scan.Conds`; see rewrite/inline.go:28 and bind/opaque.go:77-88. Fix: find the dates that a query names apart from pushdown, by following each condition's columns down to the table. It is safe to wait for more than is read. Where a scan's
date is compared with something that cannot be followed, warn.

Evidence: reproduced 3 of 3 times with E7_no_wait_if_filter_stays_above.py (eleven cases).

## The fix

`reach.Trace` follows a table's columns through the syntax tree, apart from pushdown, and evaluates the constants that are joined to them. See [Waiting by default](../waiting-by-default.md).

## What it cost

A second walk of the query when its input is judged.

## The test

`TestAFilterNamesItsDatesWhereverItStands`, seen to fail without the fix.

## Attempts to break it

See [Waiting by default](../waiting-by-default.md#attempts-to-break-it), for the rule that these fixes share, and the random worlds of [J1](J1.md).
