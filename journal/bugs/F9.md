# F9: A column becomes `DOUBLE` and rounds stored ids, where the check cannot see them

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/files.md says that a column of integers "does not become `DOUBLE` if it holds one beyond 2⁵³, or lies inside a list or `STRUCT`". In three ways 9007199254740993 comes to read as …992. A Delta table has no bounds for the column, as for any after its first 32, and another site loads one 1.5. Or replaced rows are reverted after the column has widened. Or a nested field is `DOUBLE` in one site's Delta table, and `BIGINT` in that of a site whose name sorts later. Distinct ids then merge in joins and groups.

`agreed` checks only live loads that have statistics (ledger/load.go:383). `refuseRounding` runs only at a listing, and only at the top level (ledger/attach_snapshot.go:77). `widenNested` guards one direction (ledger/columns.go:123). Count missing bounds as too large, include `Replaced`, and guard both directions.

Reproduced 3 of 3 times with F9_widening_rounds_old_ids.py. C9 is the second way.

## The fix

A change of columns is checked against the replaced rows that can come back, and against the types of every attached Iceberg or Delta table, whose bounds may be missing.
Both checks now go into lists, maps and structs, in whichever order the two types arrive.

## What it cost

A 64-bit column of an Iceberg or Delta table cannot become `DOUBLE`, however small its values are.

## The test

`TestIDsWithoutBoundsAreNotMadeDoubles`, `TestNestedIDsAreNotReadAsDoublesWhicheverComeFirst` and `TestIDsThatCanBeBroughtBackAreNotMadeDoubles` in `internal/ledger`. Each failed without the fix.

## Attempts to break it

Ids beyond 2⁵³ were met with 1.5 in a `MAP`, a list, a `STRUCT`, a `DECIMAL`, a `UBIGINT`, a folder's name and below zero. Each load that would have rounded one was refused.
