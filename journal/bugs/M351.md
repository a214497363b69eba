# M351: A later load with nanoseconds makes confirmed nested dates unreadable

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester of the clients and connectors found it. A STRUCT's field held 9999-12-31, and a later load widened it to `TIMESTAMP_NS`, which ends in 2262. Every job that read the field then failed.
Only a column's statistics were held against that range, and none are kept of what is nested, or trusted for an Iceberg or Delta table. The bounds were also compared as text, so the year 20270 passed, as did any date below a bound of infinity.

## The fix

Where there are no bounds, no date or time widens to `TIMESTAMP_NS` (`mayLose` in `ledger/columns.go`). Where there are, their years are compared as numbers, also with the range of `TIMESTAMP`.

## What it cost

Nanoseconds are refused for a nested field that has had dates or coarser times, for a column that holds infinity, and for one that is coarser in an attached Iceberg or Delta table.
Jobs on a table that already mixes such an attachment with nanoseconds can fail with that reason. A table that was widened before the fix stays as it is.
Jobs also fail on a table of plain attached files when a later file brings nanoseconds to a nested field that had microseconds, though the previous release read both. The error says how to attach it again with all the digits ([M550](M550.md)).

## The test

`TestNestedTypesWidenPartByPart`, `TestWideningChangesNoStoredValue` and `TestASnapshotsTimesDoNotBecomeNanoseconds` in `internal/ledger`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester loaded nanoseconds after 9999-12-31 on real processes: in a list, a MAP, a STRUCT, a folder's name and beside infinity, and into an attached Delta table with a later date still. Each load was refused and the dates stayed readable, but the year 300000 still became unreadable when a TIMESTAMP followed, if it lay in a STRUCT, in a Delta table or below infinity (M510). The cost also reaches plain attached files: a sound JSON lines file with nested nanoseconds, after one with microseconds, now fails jobs on that table, where the previous release read both.
