# M522: Some values that are cast to numeric, a list in --param and some seeds are still rounded

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fixes of [M353](M353.md), [M354](M354.md) and [M361](M361.md) found it. With rows of 0.2514 and 0.2510, `($1 / 100)::numeric`, `numeric '0.2514'`, `$1::dec` and a cast of a `CASE` found the wrong one, and `--param 'x=[0.2514, 0.25104]'` found both. `--param x=1e+16` also matched 10000000000000001. A seed's types `int array` and `struct(a int)` turned 2.5 into 3.
Each of those fixes mended the spellings that it knew, and let the others through.

## The fix

- A cast to a `numeric` of no width is widened if its operand has only constants and words that add no places. Any other operand is refused if it has a fraction or divides constants. One that has neither, such as a column or a function of whole numbers, has DuckDB's three places, as docs/analysts.md says.
- A `--param` that is written as a list or a struct and has a fraction is refused unless it is in quotes. A whole number from 2^53 on was also written out, which [M603](M603.md) undid: `1e+16` is a double, as it is in the SQL.
- The dbt adapter asks the node how DuckDB spells a seed's type, and checks the values against the fewest places of any integer or decimal in it.

## What it cost

`(price * 0.01)::numeric` must now state a width, even where three places would do. JSON with a fraction in a `--param` needs single quotes. A seed fails if a struct has an integer field and a fraction in any field, and each of its columns takes one more query.

## The test

`TestClientsGetWhatPostgresWouldGiveOrAnError` (case "nor by a cast to numeric, nor to microseconds") and `TestDefinitions/dbt` in `internal/serve/pgwire`, and the two tests in `internal/base/sqltext/params_test.go`, all seen to fail without the fix. Two older cases [were replaced](../changed-tests/third-fout2.md), and one of them is back.

## Attempts to break it

An independent tester sent about 100 queries over a real node's Postgres port, and about 20 values in `--param`; seeds were not tried. The spellings that first showed the bug were right or refused, but `(2514 / power(10, 4))::numeric`, a subscript and a `numeric` inside a `STRUCT` were still rounded ([M602](M602.md)).
The fix also refused `count(*) FILTER (WHERE rate > 0.25)::numeric` ([M601](M601.md)), and made `--param x=1e+16` overflow in a product ([M603](M603.md)); both worked before it. All three are now fixed.
