# M258: A date after the year 294,246 fails a filter though a join has dropped its row

Kind: broken promise
Status: open

## How it showed, and its cause

Found by an attempt to break [M7](M7.md). A filter that compares a DATE with a timestamp, or casts it to one, counts as unable to fail, and so is tried below the joins that it was written above. But a DATE holds more years than
a timestamp, so a row with `999999-12-31` fails the job. No answer is wrong, and `9999-12-31` does no harm.

## What was tried

No fix was built. One is to count every such comparison as one that may fail, in `areAlike` and `holdsAll` of `rel/failing.go`. That would change the plans of the commonest filters, such as `day > now() - INTERVAL 7 DAY`, and
`TestAConditionThatCannotFailIsTriedOnlyOnce` demands the opposite.

## The test

`check/bugs/M258_far_date_fails_on_dropped_rows.py`, which is expected to fail.
