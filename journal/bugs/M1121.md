# M1121: A first load without values fixed a column as text

Kind: wrong answer
Status: fixed

## How it showed, and its cause

An object that was always `{}` became `MAP(VARCHAR, JSON)`, and a partition column that was always NULL became `VARCHAR`. Later numbers were then text: `max` gave 9, and not 120 or 10.

## The fix

`{}` has the type `MAP("NULL", "NULL")`, which widens to any `STRUCT` or `MAP`. The partition column has the type `"NULL"`.
The options are in [types-on-the-way-in.md](../types-on-the-way-in.md).

## The test

`TestEveryOrderOfLoadsGivesTheSameTypesAndRows` in `run/load`; `TestWhatAnAttachedFileSaysOfItsValuesIsHeeded` in `run/attach`.
