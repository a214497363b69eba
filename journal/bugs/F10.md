# F10: A seal does not cover its day if the partition also has a later time in its name

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Promise 18 says that a site can load no more into a sealed partition, and docs/sql.md that of two dates "the one called `day`" counts. With `day=2027-01-01/run=2027010202`, `seal day=2027-01-01` succeeds, and a further load into that day is still accepted. A day can also be sealed after its load has failed. Jobs that relied on the seal have then missed rows. Naming a run by its hour is a common layout. By reading, retention goes by the run too, and a seal of the next day shuts this one out.

The most exact date wins before the usual names are looked at (period/period.go:135). Let the usual name win first, and take a more exact time only if it lies within that date.

Reproduced 3 of 3 times with F10_sealed_day_takes_loads.py.

## The fix

The usual name now wins, as [C3](C3.md) describes. A seal also reads a partition by the seal's own columns, so a seal of one of its two dates says nothing of the other.

## What it cost

Nothing.

## The test

`TestASealCoversItsDayWhateverElseThePartitionNames`, seen to fail without the fix.

## Attempts to break it

See [C3](C3.md), whose reading of names this shares.

Another independent reader played six layouts on real processes, among them a run before the day, a run beside `year=/month=/day=`, upper case, and two dates of no usual name. In each, a seal was refused after a failed load, and a
load after the seal. For the wait on such tables, see [M135](M135.md).
