# M2749: Beside `count(orders.*)`, `json_group_array(orders) AS orders` gives each row an extra key `braid_row_of_orders`.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to SQL and files.

## How it showed

`SELECT count(orders.*), json_group_array(orders) AS orders FROM ... JOIN orders` gives objects that have `"braid_row_of_orders":true`. So does `to_json`. With `list(orders) AS orders` the query fails, since its columns come out with other types. It showed on every run. It is a regression: 66e960da does the right thing. It came with f66bfa6f, the fix for M2745.

## The promise

A rewrite keeps a query's answer.

## The cause

`markRows` in internal/plan/workaround/count.go now takes any alias of the table's name, or any stored column of it, to hide the table everywhere. An alias does not hide it within its own expression.

## The fix

Where a SELECT may read the whole row, the marker is a table of one row that is joined to the counted table, and so is no field of its rows. That also covers `orders.to_json()`.
Refusing such a query would have been simpler, but it ran before.

## What it cost

One more join with a single row, in those queries only.

## The test

`check/bugs/M2749_count_of_rows_leaks_its_marker_into_json.py`, and `TestRewritesKeepAQuerysMeaning`.
