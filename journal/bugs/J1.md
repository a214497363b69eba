# J1: In random worlds, a third of the jobs that lack rows finish unmarked

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

J1_random_late_sites.py judges the brief's second promise, and knows none of braid's rules for waiting. A world is a table at three sites, with a layout, a regular history, perhaps
a pause, and one trouble. It gets 14 composed queries. Plain DuckDB answers each on the rows that are present, and on all rows.

- **Safety.** If the answers differ, the job must not finish unmarked while the rows are missing. A warning is no mark.
- **Healed.** Once they are loaded, a job that waited must finish by itself. One that failed or was marked is submitted again.
- **Calm.** Without a trouble, every job must finish.
- **Plain.** So must `=`, IN or BETWEEN of literals on whole periods, while the trouble lasts.
- **Answer.** Whatever finishes unmarked must have DuckDB's answer.

There are two exceptions. If no load of the period was tried, and no site has it or it has not begun in UTC, its rows are due only to a filter that passes it by the partition's columns and has an upper bound.
And a job may go on waiting if its bounds name a period that never comes.

At 99beb76, `--seed 1 --worlds 98` broke 287 checks, in 56 worlds. Another 42 jobs fell under the first exception. Four worlds were void, as their load did not fail.

| Check | Tried | Broken |
|---|---|---|
| safety: one site is late | 126 | 18 |
| safety: all sites are late | 96 | 63 |
| safety: a site skipped an older period | 108 | 78 |
| safety: bad row | 48 | 23 |
| safety: truncated file | 54 | 6 |
| safety: `_temporary` | 59 | 15 |
| safety: dangling link | 63 | 5 |
| safety: straggler in a sealed day | 24 | 13 |
| safety: killed loader | 61 | 0 |
| healed | 374 | 37 |
| plain | 130 | 29 |
| calm | 121 | 0 |
| answer | 1,226 | 0 |

The breaks are grouped here by the features of their world and query. Many have several causes and are counted once, so a fix may remove fewer than its line says.

| Breaks | Cause |
|---|---|
| 82 | Another value that looks like a date beats `year=/month=/day=` (the cause of F2 and F10; see below) |
| 49 | The filter does not reach the scan (E7) |
| 40 | The filter has no lower bound, so an older gap or failure does not hold the job (B4) |
| 22 | The date is named by a timestamp column (J3) |
| 22 | The load's failure is not recorded (F3, F4) |
| 21 | Text dates, and OR with a constant (E6) |
| 18 | A pause or a silence of over ten days (E9, B17) |
| 18 | A failed load holds jobs on old days (J2) |
| 15 | The filter passes the next period, and so counts as open (E8) |

Three known causes do more harm than their reports say.

- **F2 and F10 (period/period.go:92 and :135) also break the wait, both ways.** With `year=/month=/day=/run=…`, where the run is named by an hour of the next day, a job on today finishes without a late site. With `customer=20100315` at one site and
  `customer=20190102` at another, jobs wait although nothing is missing. A fix in retention and seals alone will not do.
- **E8 also hits `day = current_date` on every hourly table.** An hour that is over, and that no site has, is not awaited, against docs/sql.md.
- **E7 also makes jobs wait needlessly.** In `year = 2027 AND month = 1 AND hour = '06' AND day IN (...)`, the last condition took its values from VALUES and was dropped, so the job waited for tomorrow.

A direction for the class: start from "a scan reads every period", and let it off only for periods that its filter provably excludes. Hold a job for every recorded failure and every site's gap that is left. Where that is too strict, mark the output in place of a warning.

The default is 14 worlds, one for each entry in the list of troubles. It took 112 s on three shared cores, and broke 47 checks. **Those are too few to accept a fix.** Run `--worlds 100` from a seed that nobody has used, which takes ten minutes.
`--seed N --worlds 1` plays one world again. Its dates follow the clock.

The judge was itself tried, on two or three worlds each. With tables declared `--irregular`, so that jobs never wait, 18 of 18 safety checks broke. With `--seal-by` and no seals, so that they always wait, 17 of 17 checks of finishing broke.
With `--allow-partial` on every job, all 97 checks held. In seven more worlds, each of the 31 jobs that passed the safety check was waiting for the right site and period.

## The fix

See [Waiting by default](../waiting-by-default.md), and the bugs in the table above. One more cause showed on the way: a subquery that reads no table may read outer columns, as that of
`day = ANY ([lo, hi])` does (world 31002). `reach` now follows those.

## What it cost

Jobs wait more often, as that page lists. Judging seven sites' ninety days of hourly partitions takes about 50 ms of processor time, where it took 18.

## The test

The reproduction, which broke 287 checks before, and the tests in `internal/decide/await/asked_test.go`. These fresh seeds have been played. That is far short of the 300 worlds that were aimed at.

| Seeds | How | Broken |
|---|---|---|
| 31000 to 31013 | all at once, before failed loads were recorded as they now are | 43: the one above, 9 of F3 and J2, and 33 jobs that had been released but were still running after the 30 s, on an overloaded machine |
| 31014 to 31028 | five at a time | none |
| 50000 to 50041, and 50100 to 50141 | on commits shortly after `82f0afa`, two at a time, on one core | none |
| 51000 to 51041 | shortly after `584bca5a`, three at a time on four busy cores, at 14 s a world | none |
| 51100 to 51120 | with the fixes of M260 to M265, likewise, at 9 s a world | none |
| 40000 to 40139 | only the 80 worlds without a failed load, and only whether a job waits, asked of `await` and the planner in one process | none, of 449 jobs that had to wait and 424 that had to be released |

## Attempts to break it

The default run, three worlds at a time, broke no check, in 279 s on an overloaded machine. What a seed draws depends on the clock. So an independent reader also drew the 14 default worlds for 19 other times,
at various hours, at the ends of a month and a year, after a leap day and on a change of daylight saving time, and asked `await` and the planner in one process whether each job waits. None of some 4,600 answers was wrong.
What other attempts found is in [Waiting by default](../waiting-by-default.md#attempts-to-break-it).
