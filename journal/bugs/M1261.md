# M1261: A load from before the stricter types could not be healed

Kind: broken promise
Status: fixed

## How it showed, and its cause

Program 571efa79 loaded Spark's `INT96` and BigQuery's ` UTC` as `TIMESTAMP`. After an upgrade and the loss of the site's disk, the heal was refused, and asked for `--type`.
With `--type` it was refused too, since a heal must have the options of its load. Every refusal of [M1122](M1122.md) to [M1126](M1126.md) that looks at values did the same.

## The fix

A heal reads bytes that were accepted before, into the types that they first had. So it counts as naming every column's type.
A file in the old calendar is still refused, since its rows were wrong; it must be replaced.

## The test

`TestAHealTakesWhatItsLoadWasAllowed` in `run/load`.
