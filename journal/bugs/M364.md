# M364: A repeated header becomes a row if it is quoted otherwise than the first

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients and connectors found it. `"depot","kg"` below `depot,kg` was loaded as a row. Only lines of the header's very length were compared with it.

## The fix

Every row is compared.

## What it cost

A row that has just the columns' names as its values is refused however it is written.

## The test

`TestEveryLineOfACSVFileIsARowOrTheFileIsRefused` in `internal/run/load`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester loaded and attached files whose header came again in quotes, with spaces, in another order and case, or after a byte order mark. Each was refused. A row with only one column's name, and a row of NULLs, were still taken.
