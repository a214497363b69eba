# D7: A job whose output has certain UNION types finishes, but cannot be read

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/scenario.md says that a type which Parquet cannot hold "is written as one that casts back without loss". A UNION with a HUGEINT, a TIMESTAMP_MS or a fixed-size array as a member
is published, but neither `braid get NAME -` nor a query can read it: the stored STRUCT does not cast back. `braid sql` fails in the same way, also for TIMESTAMP_S.
The error is loud, and such types are rare.

Cause: kernel/publish.go (`storedAs`), kernel/export.go:89 and kernel/sql.go (`readParquet`) cast in one step. Fix: cast first to the UNION of the stored members,
or refuse at submission any output type that does not come back, as is done for a UNION within a UNION.

Evidence: 2 of 2 with D7_union_output_unreadable.py.

## The fix

A member of a UNION that would come back from Parquet as another type is written as text, from which DuckDB casts it back. That also covers tuples, geometries, and lists of HUGEINTs or ENUMs, which failed in the same way.

## What it cost

Other readers of such a file see that member as text.

## The test

`TestEveryMemberOfAUnionIsReadBack` in `internal/plan`, which failed without the fix.

## Attempts to break it

An independent reader stored seven other UNIONs and read each back, by a query and by `braid get`. They had the largest HUGEINT, a NULL member, text that looks like a number, arrays in a list, NaN, and text with quotes, brackets, a
backslash or the word NULL inside a struct or an array. Each came back equal to what was stored.
