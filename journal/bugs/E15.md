# E15: A few queries that DuckDB answers are accepted, and then fail

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md lists what is refused at submission, and says that all else has DuckDB's answer. These start and fail. `list_distance`, `list_cosine_similarity` and `list_inner_product` fail on a table with one NULL list, even under `WHERE v IS NOT NULL`; that would stop a search over
embeddings. The rest are rare: `bitstring_agg` without bounds, `EXPORT_STATE`, and an output with an empty struct, a nested VARIANT, or a VARIANT that holds an INTERVAL. `rowid`, `recurring.t` of a recursive WITH, and `WITH [NO] DATA` are refused, but are not in the list.

Cause: DuckDB's Parquet reader leaves a NULL item behind a NULL list, and braid keeps every table as Parquet (internal/kernel/sql.go, `readParquet`). The others need statistics or types that a stage or a Parquet part does not have. Fix: wrap the list argument of those functions, as in `v[:]`, which works in plain DuckDB. Refuse the others in `describe`
(internal/plan/plan.go:178), as a UNION within a UNION is, and list them.

Evidence: reproduced 3 of 3 times with E15_accepted_queries_fail.py (seven cases).

## The fix

`list_distance`, its siblings and their operators get a copy of each list, which has no stray NULL item. The rest are refused at submission (`plan/storable.go`) and listed in docs/sql.md: `bitstring_agg`
without bounds, and outputs that Parquet cannot hold. A VARIANT's type does not say what is in it, so the casts to one are looked for in DuckDB's bound plan.

## What it cost

A copy of each such list. A query with a VARIANT in its output is bound once more, and is refused even if the value that cannot be stored would not have reached the output.

## The test

`TestDistancesPassOverNullLists` and `TestWhatAnOutputCannotHoldIsRefusedAtOnce` in `internal/plan`, which failed without the fix.

## Attempts to break it

An independent reader ran five other spellings on a table with a NULL list: an operator, a method, arrays, a negative product, and a call inside a lambda. Each answered.

A value that became a VARIANT without a cast of its own was not examined. That was fixed as [M8](M8.md).
