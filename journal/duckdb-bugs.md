# One table of DuckDB's bugs

`internal/kernel/duckbug` lists them, and `internal/plan/workaround` rewrites queries by that list.

## What it costs

This is still being measured.
