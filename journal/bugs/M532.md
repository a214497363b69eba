# M532: While one of three sites is down, a clock that is ahead fails a job that is not due

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester found it on real processes, attacking [M480](M480.md). A node restarted three hours ahead while one of the two other sites was down. The two clocks tied, so it went by its own, and failed a job that was due in an hour.

## The fix

Each lead compares its clock while most sites answer, and keeps that time by its monotonic clock. A node that finds no majority asks the leads for it (`keep/compare.go`). That also settles a tie between two sites whose clocks once agreed.
If no lead in reach has heard from most sites since it started, nobody can tell which clock is right, and the limit of [M322](M322.md) applies.

## What it cost

A new call, and a comparison every ten minutes at each lead, also when it is idle.

## The test

`TestALeadThatKnowsTheTimeBreaksATie` in `internal/storage/keep`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester reran the first script, which passed, and then broke the fix (M570). A cluster's first node, alone with a clock three hours behind, became sure of its time, and the two right nodes of a second site took that time up.
A job then finished without a late site's hour, as it did through that node when two sites joined. The build before this fix was right in both cases.
