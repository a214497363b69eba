# M2522: Under `--encoding windows-1252`, the UTF-8 lines of a file are garbled if a line in that encoding comes first

Kind: wrong answer
Status: fixed

## Who found it

The tester of the connectors, at 66e960da.

## How it showed

A log's writer changes from Windows-1252 to UTF-8 in mid-file. Without the flag, the load is refused and advises `--encoding windows-1252`. With it, the load exits with 0, and the later `Köln` is stored as `KÃ¶ln`.
The same lines in the other order are refused. An earlier tester left this as a lead.
It shows every time, with `check/bugs/M2522_utf8_lines_after_a_latin_one_are_garbled.py`.

## The promise

Promise 40a: a file that is accepted gives all its rows with no value changed.

## The cause

`next` in `internal/base/textfile/lines.go` sets `isProven` at the first line that is not ASCII, and tests no later line for UTF-8.

## The fix

A later line is refused if it is valid UTF-8 for a character that the named encoding has.

## What it cost

A line that is so by chance needs `--trust-rows`.

## The test

`check/bugs/M2522_utf8_lines_after_a_latin_one_are_garbled.py`.
