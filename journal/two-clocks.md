# Two clocks: a column's times and a folder's dates

## The problem

Seven finds had one cause ([M5200](bugs/M5200.md) to [M5207](bugs/M5207.md)). Braid compared instants, times without a zone and partitions' dates as if all were in UTC.
A Tokyo folder's early hours waited for no site, and a Los Angeles day was released eight hours early.

## The options

| Option | Why not |
|---|---|
| Declare each site's zone | A new flag, and the default would stay wrong |
| Try each time with every date from 12 hours before to 14 after | Sound, but `day = yesterday` would need noon at a site in UTC that states midnight, and so stop every such night |
| Two watermarks, and a search for each alone | Misses `day = D OR (day = D + 1 AND ts < X)`, which is how a business day is written. It has a bound only in both together |
| The product of both: is there a passing row with its time and its date both past their marks? | Exact with no offset at all, but some 4,500 names for each site, and no bound to show the user |
| **Bound each site's offset by its rows, and search both the dates alone and the times with their possible dates** | Chosen |

## The rule

Each load's first and last row lie in its first and last partition. That bounds the offset from both sides, and dense rows leave a quarter of an hour. Three days count, since offsets change twice a year.
Five minutes are forgiven, for a log that is rotated just after midnight.

- The search over the column tries every offset within the bounds, so it needs no guess.
- The search over the dates alone takes offset zero if the rows allow it, else the job's zone, and else the latest end that they allow. The first two are guesses. Without them an office that works from nine to five would hold each night.
- A site is done when either search says so.

This removed the rule that counted the lateness from a partition's first rows, and the half versions that it needed. The offset does not depend on the order of the loads.

For a job without a bound, midnight of a column without a zone has two readings. The finder proposed the later one. That would hold a Tokyo job on times in UTC for nine hours each night, so the later one counts only if the slower clock has shown it, or rows have come ahead of that clock.

## A wrong guess

The search first kept a day's end if the day passed and none of its hours did. The model showed three needless waits in 300 seeds: a day passes if any of its times passes with any of its dates, which no real row may do. It now falls back to the day's start.

The first version let one row set an offset. A tester then released a day at 18:00 with one late row ([M7651](bugs/M7651.md)), and held three nights with one from a wrong clock ([M7654](bugs/M7654.md)). The model had neither, nor sparse rows.
An offset now takes two partitions, and an eastern one takes rows that fill their dates.

## What is left

- A western site whose rows have never run past midnight in UTC passes for one in UTC.
- A western site with sparse rows needs jobs in its zone, a seal, or rows of its next day.
- On the two nights on which clocks change, only a job in the site's zone knows of it.
- The three kinds of time are still all `time.Time`. They meet only in `await/offset.go` and `await/verdict.go`.
- Tables without a watermark have their own rules for hours, and [M6002](bugs/M6002.md) is one of those.

## The model

`TestInAnyZoneAWithheldRowHoldsItsJobAndNothingElseDoes` draws zones for the job and for each site's folders, the column's type, the layout, the lag and one of ten queries. It runs each filter on the rows in plain Go.
A withheld row that passes must hold the job, and a job may wait only for rows within 45 minutes of the slowest site.
