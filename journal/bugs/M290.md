# M290: A day of an Iceberg table that no site has is not awaited if a filter names only a few minutes of it, in a spelling of its own

Kind: wrong answer
Status: open

## How it showed, and its cause

This is what the fix of [M265](M265.md) leaves. While every site lacks yesterday, a job with `strftime(ts, '%d.%m.%Y %H.%M') = '04.01.2027 12.34'` finishes at once. A day that some site has is awaited rightly.
The condition is of no form that braid knows, and holds at no quarter of an hour and at no time that it spells as `12:34`. So it counts as no filter at all.
The same goes for a pattern that comes from a joined list of constants, if it is after the 31st row of all such lists together, or names a single minute.

## What was tried

The scan of M265, whose time grows with its steps: one for each minute would take fifteen times as long, and would still miss a second. No number of samples is enough, since a day has 86 billion instants.
To wait for every day whenever a condition holds at no sample would make `second(ts) = 7` wait on every sound night until it failed.

A second attempt followed the rule that a filter which cannot be understood waits for more. A condition that held at no sample was made to need every day that is over. The job on yesterday then waited, but the change was not kept, for two reasons.
A job on a minute of today still did not wait for today, and to need today too would hold every sound night. And checks of data quality are written to hold nowhere, so the scan cannot tell them from a rare minute:
on a table that is loaded on weekdays, `ts IS NULL`, `NOT isfinite(ts)` and `ts <> date_trunc('second', ts)` all waited on Monday for a weekend that would never come.
Telling the two apart means deciding whether an arbitrary expression holds anywhere in a day. More forms can be taught, but there is no last one.

## The test

`check/bugs/testdata/internal/await/bug_M290_test.go`, which is expected to fail.
