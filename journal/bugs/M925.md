# M925: An attached folder that spells a column both `il` and `İl` fails its jobs

Kind: broken promise
Status: a limit

## How it showed, and its cause

The tester of the fix of [M670](M670.md) found it; that fix caused it. Files are matched by their columns' names in any case ([files.md](../../docs/files.md)), and such a folder used to be read as having one column.
Now the listing that meets a new file asks `Agree` in `ledger/columns.go`, which refuses two names that are one only in lower case. The job fails, and names both.

## What was tried

No fix was tried, since it was reproduced only after the round's last fixes. M670's fix stays, since that was lost data. Loads, listings and drops should all compare names in one way.

## Why it is a limit

It is a clear failure with a remedy, and no answer is wrong. To take the two names for one column again risks M670's lost data, and braid cannot tell whether one column or two are meant. [files.md](../../docs/files.md#types) states it.

## The test

`TestBugM925` in `check/bugs/testdata/internal/run/attach` is expected to fail.
