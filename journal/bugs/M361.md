# M361: A dbt seed with column_types is rounded in silence

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it. With `column_types: {x: numeric}`, 0.00045 became 0.000; with `integer`, 2.5 became 3; and with `float`, 1234567.89 became 1234567.9. The adapter cast the seed's text to the type and checked nothing.

## The fix

A bare `numeric` gets the width that the seed's values need, and `float` and `dbt.type_float()` have eight bytes, as in Postgres. A value that an integer or a decimal of stated width would round fails the seed, as it would `braid load`. Lists of those types are treated alike.

## What it cost

A seed whose `decimal(9, 2)` column has a value with three places now fails, where Postgres would round it.

## The test

`TestDefinitions/dbt` in `internal/serve/pgwire`, its last paragraph, seen to fail without the fix.

## Attempts to break it

An independent tester ran 34 seeds through dbt against a real node, with exponents, underscores, over 38 digits and many spellings of the types. With the usual names of types each kept its values or failed, but `int array`, `struct(a int)`, `oid` and `integral` still turned 2.5 into 3 (reported with M522). A column of no stated type that has a fraction is a double, and so changed 9007199254740993.
