# M136: Folders that keep an unusual beat are not awaited, and a run by hand is owed by every site

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found by attacking the fix of [E13](E13.md).

- Folders for every other minute, or for every ten minutes at :01, :11 and so on, were compared by the hour. A job finished while a site lacked the last ones.
- Where each site exports at a minute of its own, `ts = '2027-01-04 23:09:00'` named no partition that braid had thought of, and did not wait.
- One run by hand at 02:30 made an hourly table's beat half an hour. Every other site then owed 02:30, and jobs waited until those had sealed it.

## The fix

Times without a round beat are compared at the pace that most of each site's follow. The next partition of each site is also tried at the site's own minute. Round times that are few and far
apart fall into the table's longer beat, except the newest, which may be the first of a quicker one.

## What it cost

Nothing.

## The test

`TestATableMayKeepAnyBeatAndEachSiteItsOwnMinute` and `TestARunByHandAtARoundTimeIsOwedByNobody` in `internal/decide/await`, both seen to fail without the fix.

## Attempts to break it

An independent reader got one short answer and made one sound night wait, both new with this fix: see [M263](M263.md).
