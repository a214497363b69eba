# M355: A nested field that is renamed at one site drops that site from sums, with no warning

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients and connectors found it. One of two Iceberg tables renamed `parcel.kg`, and `sum(parcel.kg)` lost that site without the promised warning. `ColumnGaps` compared only the names of columns.

## The fix

It compares fields at any depth, also within lists and maps.

## What it cost

Nothing but the warning, which a job also gets if only some sites have added a field.

## The test

`TestAFieldThatOneSitesSnapshotLacksIsNamed` in `internal/ledger`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester ran two sites and renamed a field of one site's Iceberg table: in a STRUCT, a list, a MAP and a list of lists, with either Iceberg or loaded rows at the other site. All eight jobs warned, and none did before the renaming. A change of case alone kept the values and gave no warning.
