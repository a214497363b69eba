# M251: The output of a job without a name loses its collations

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Left over from [M151](M151.md), which noted collations only for a named job. A query can also read an output by its job's id, and then counted `Ann` and `ann` as two.

## The fix

Every job's collations are noted (`plan/collation.go`).

## What it cost

Planning any query that has a collation asks DuckDB one more question.

## The test

The last part of `cmd/braid/testdata/define.txtar`, which failed without the fix.

## Attempts to break it

An independent reader read a nameless job by its id at two sites. Its collated column counted `a` and `A` as one, its list of collated texts was refused by name, and `braid get` gave both.
Nameless queries with a collation in a struct, a list, a row or a map, or beside repeated column names, equalled DuckDB 2.0.1.
