# M350: JSON in a CSV field loses its escapes in a list or STRUCT column

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients and connectors found it. `"M\u00fcnchen"` was stored as `Mu00fcnchen`, and a key that was there twice kept its last value.
The field was cast by DuckDB, in whose notation a backslash only quotes the next character, and stray quotes are dropped. Braid checked only the digits.

## The fix

Braid parses the field itself (`textfile/notation.go`). It takes JSON, or the notation in which DuckDB prints such values, and nothing else. Either is then checked as a value in a JSON lines file is.
The keys of a MAP are now checked too, in both kinds of file.

## What it cost

Some fields that DuckDB would take are refused: a STRUCT written as `(1, a)`, an escape such as `\t` outside JSON, a bare `None`, and a MAP whose keys are themselves nested.

## The test

`TestANestedValueInACSVFieldIsKeptOrRefused` in `internal/run/load`, which failed without the fix. The tester's script then passed. `TestNestedValuesThatDuckDBWritesToCSVLoadAgain` guards the sound files.

## Attempts to break it

An independent tester loaded about 60 hand-written nested CSV fields on real processes, with escapes, repeated keys and mixed quotes, and 3,000 rows of random lists, MAPs and STRUCTs as DuckDB writes them. No value changed. Of the sound fields that the previous release took, `[a,,b]`, `{a=}` and `[f(x), y]` are now refused.
