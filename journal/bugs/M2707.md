# M2707: A night's load is refused, and its jobs wait, because the text `app=1.10` is taken for a spelling of `app=1.1`

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

A table has `day=.../app=1.1` and `app=1.9`, and `app` is text. The night that first has `app=1.10` is refused whole: "a has spelled app=1.10 as app=1.1; rename the folders to match". Its jobs then wait for the failed load.
The first remedy would merge two versions. The second, `--append`, needs a person.
This is a regression of 7efbaf0e: 66e960da loads the night.

Once a table has both, they are one label. If a night lacks the usual `app=1.10` and has `app=1.1`, a job for `app = '1.10'` counts 0 without a warning. That is so at 66e960da too.
It shows every time, with `check/bugs/M2707_version_one_ten_is_refused_as_one_one.py`.

## The promise

docs/files.md says that as text, each such pair is two partitions. docs/reloading.md does ask for `--append` for "a number or a time that the table has spelled otherwise", but 1.10 is the version after 1.9, and no spelling of 1.1.

## The cause

`looksOf` and `styleOf` in `internal/ledger/partition_names.go`, and `labeller.of` in `internal/decide/await/habits.go`, use `partition.Guess`. That reads any decimal fraction or exponent as a number, so the codes `1e2` and `100` are one as well.

## The proposed fix

In a text column, take only digits that differ by leading zeros for one number. Give the labeller the table's types.

## The fix

A guess takes digits with an exponent, or with a fraction other than zero, for text. `5.0` is still a spelling of `5`, since pandas writes that.

## What it cost

In a text column, `rate=1.50` beside `rate=1.5` is not refused.

## The test

`check/bugs/M2707_version_one_ten_is_refused_as_one_one.py`, which shows the bug without the fix.
