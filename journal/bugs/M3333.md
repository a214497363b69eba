# M3333: A kept day that every site has skipped still reads as empty, if one site had missed the day before it too

Kind: wrong answer
Status: fixed

## Who found it

The tester of the last fixes.

## How it showed

A table has five weeks of days. Site b misses one night, and both sites miss the next, as in an outage that spreads. Jobs on the second night wait.
Retention then drops the days before that night, and keeps the night itself. Jobs with `=`, `BETWEEN` or `>=` now finish without it, with no warning and no partial mark. Once it has expired, a job that names it still gives 0 and does not fail.
If b has the first night, they wait. It showed in every run. It is no regression, but a case of [M3220](M3220.md) that the fix of [M3223](M3223.md) keeps open.

## The promise

The brief's second promise, and docs/retention.md: "jobs wait for a kept night that every site has skipped even if it is now the oldest, provided that the table had days in a row before it".

## The cause

`withAwaited` (ledger/nights.go) adds the night that b missed to `PassedOver`, though site a had rows in it. `Expiry.hadDay` (decide/await/expiry.go) then takes it for a day that never had rows.
`inARow` in `startOf` asks `hadDay` only of the last day of a run, so the whole run shows no beat.

## The fix

`inARow` passes over the unread days at the end of a run, and judges the days before them.

## What it cost

Jobs wait for such a night until it is loaded or sealed.

## The test

A case of `TestExpiryDoesNotChangeWhichKeptDaysAreOwed`, and the script in `check/bugs`. Both fail without the fix. No tester has tried to break the fix.
