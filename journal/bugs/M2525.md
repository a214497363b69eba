# M2525: `--date-format` with `%f` is ignored in silence for milliseconds, so times load as text and compare wrongly

Kind: wrong answer
Status: fixed

## Who found it

The tester of the connectors, at 66e960da.

## How it showed

A file has `04.02.2027 12:05:00.123`, and is loaded with `--date-format '%d.%m.%Y %H:%M:%S.%f'`, by which Python reads it. The load exits with 0, the column is `VARCHAR`, and 31 January sorts after 4 February. Six digits work.
Likewise `%z` reads `+0200`, but leaves a column with `+02:00` as text. Y25 has the same effect and another cause.
It shows every time, with `check/bugs/M2525_date_format_is_ignored_for_milliseconds.py`.

## The promise

docs/files.md says that `--date-format` reads dates that do not begin with the year. A flag should be heeded or refused.

## The cause

`toISO` in `internal/base/textfile/value.go` uses go-strftime, whose `%f` takes exactly six digits and whose `%z` takes no colon. A value that matches no format is text, and nothing notices that a format has matched nothing.

## The fix

`%S.%f` takes any number of digits, and `%z` takes a colon too. A format that matches nothing is refused, as [Y25](Y25.md) says.

## What it cost

A table that got text under such a format needs `--type`, or a new load.

## The test

`check/bugs/M2525_date_format_is_ignored_for_milliseconds.py`.
