# M1100: Nodes with different DuckDBs work together, and the answer is neither's

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A reviewer ran one site on DuckDB 2.0.0 and one on 2.0.1. `SELECT DISTINCT id, round(kg, 2)` gave 104,228 rows for 100,000. Only the wire version kept releases apart.

## The fix

The linked library's version is part of the handshake, of a join, and of the stamp on saved labels and layouts. [one-duckdb.md](../one-duckdb.md) has the options.

## What it cost

A release with a new DuckDB needs all nodes to restart together, and running jobs then begin again.

## The test

`check/bugs/M1100_nodes_with_different_duckdbs_work_together.py`, which shows the bug at 571efa79; the tests in `internal/mesh/version_test.go`; and `TestASavedLayoutDoesNotOutliveItsDuckDB` in `internal/run/site`.
