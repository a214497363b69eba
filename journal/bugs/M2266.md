# M2266: Retention drops the last week early if its column is not called week

Kind: lost data
Status: fixed

## How it showed, and its cause

The tester of the fix for [Y36](Y36.md) gave the lead. Y36's script with `year=2020/kw=53`, for the German Kalenderwoche, lost that week three days early. Only `week` and `wk` named a week.

## The fix

Beside a year or its last month, a value from 52 to 54 counts as a week in a column of any name. That takes in every week that runs into the next year.
Under other months a number says too little, so there it still goes by the name. `kw`, `cw`, `ww`, `w`, and the German, French, Spanish and Italian words now count. A week under such a month with any other name still ends with the month.

## What it cost

`year=2020/store=53` stays for six days more than the other stores.

## The test

`TestAPeriodEndsAsLateAsAnyCalendarAllows` in `internal/base/period`, three of whose new names failed without the fix.
