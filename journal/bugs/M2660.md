# M2660: One load gives a column a type that separate loads would refuse

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The property test that was written for Y20 found it. Within one load, DuckDB's `UNION ALL BY NAME` unites the files' types, and its rules are looser than the table's.
`true` beside an integer became 1. A `TIMESTAMPTZ` beside nanoseconds lost its zone. A `DECIMAL` beside CSV became a `DOUBLE`. Each value survives the check by casting back.

## The fix

`refuseMixtures` in `load/any_order.go` refuses these three, at any depth, until `--type` names the type.

## What it cost

The first load of such a mixture needs that flag.

## The test

`TestOneLoadUnitesTypesWithoutChangingAValue` and the seeded `TestTheSameFilesGiveTheSameTableInOneLoadOrSeveral` in `internal/run/load`.
