# M2704: A day that has only a NULL label counts as having all of the site's usual labels

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

A site has `region=eu`, `region=us` and `region=__HIVE_DEFAULT_PARTITION__` on six days. Of the next day it has loaded only the last, which sorts first in a loop over the folders.
`WHERE day = <that day> AND region = 'eu'` counts 0 rows, with exit code 0 and no warning. With `us` loaded as well, the same job waits.
This is a regression of b48bdc05: 66e960da gave a warning in both cases.
It showed every time, with `check/bugs/M2704_null_label_stands_for_every_label.py`.

## The promise

Promise 6a, and docs/waiting.md: "A site must deliver its usual labels and hours on every date that it has not sealed."

## The cause

`labeller.of` drops NULL terms, and `historyOf` and `gapsBy` in `internal/decide/await` then leave the partition out of the series. The day is no delivery, so it lacks nothing; but it is in `history.loaded`, so it is not owed either.

## The fix, and what it leaves

A period with only NULL labels is a delivery that lacks every usual one.

## The test

The script, and its control.
