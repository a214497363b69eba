# M1021: A warning of a missing day is inherited long after that day has been loaded and read

Kind: broken promise (a false warning)
Status: fixed

## How it showed, and its cause

A tester who tried braid as a new user found it. A table was first made without a filter on the date, and was warned that the next day had not been loaded. Each nightly update copied all of its input's warnings, also the update that added that very day.

## The fix

The warning ends with the run that adds the day, and stays in other words if the runs pass over it. [The journal](../own-output.md#the-warning-of-a-missing-day) has the rule.

## The test

`TestAWarningOfAMissingDayEndsOnlyWhenTheOutputGetsThatDay` in `cmd/braid`, which fails without the fix.
