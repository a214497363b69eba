# M1122: Other values gave answers that depended on the order of loads

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A test that loaded 286 pairs of small files in both orders found 21 with two different outcomes, after [M1121](M1121.md) was fixed. Text was converted to whichever type came first:
`1` and `"12"` in JSON, `true` and `T`, a date and `infinity`, UUIDs in both cases, `[1,"a"]` and `["a"]`, a blank CSV column and any other, and `hour=07` and `hour=10`.
Pairs in different formats gave two more: `[1]` in CSV and in JSON, and `1.5` in CSV and as a `DECIMAL` in Parquet.

## The fix

A value goes into a type that text can be inferred as only if it would itself be inferred as that, or if the type is named. A JSON list, object or mixture of types needs `--type` to go
into a `VARCHAR`, and so do a `DECIMAL` for a `DOUBLE`, and a new column of blanks. A padded field of a time in a folder's name is a `BIGINT`.
The options are in [types-on-the-way-in.md](../types-on-the-way-in.md).

## The test

`TestNoTwoOrdersOfLoadsGiveDifferentAnswers` and `TestAValueThatWouldHaveGivenItsColumnAnotherTypeNeedsTheTypeNamed` in `run/load`.
