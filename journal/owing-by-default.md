# A site owes a period until it shows otherwise

**Conclusion.** A site that has fed a table owes each period from its first on, and each hour and label that it has a habit of. Only rows at its own finest grain, a seal or a declaration end that.
[docs/waiting.md](../docs/waiting.md) has the rules. This carries on from [Waiting by default](waiting-by-default.md).

## The problem

Testers found twelve layouts in which a job finished short with exit code 0, and a review listed three more. In each, a site was excused because no rule had foreseen its case.

| What went | What took its place | Bugs |
|---|---|---|
| Missing periods were all spelled like the table's shortest name | Each layout, which is some columns and a length, makes up its own, with the fraction and the offset of its names | Y1, Y2, W13 |
| Any overlap counted as having a period | A partition with finer ones inside stands only for the time before the first of those. One with a NULL hour stands for nothing | Y30, W13 |
| A later period excused a skipped one, with a warning for 90 days | The skipped period is owed, at any age, and under seals too | Y33, Y34, M2353 |
| A label was a word, missed only in the newest period, and mostly only warned of | Any column's values may be a habit, judged in every period that the job may read. A site's hours are judged by the same code | Y12, Y13 |
| Files without rows counted as activity | They show only where a site's history begins | Y32 |
| A site without dated partitions owed nothing | It owes like any other. A drop leaves a sign, and a load without folders shows the days at its bounds | Y26, Y31 |
| An hour was over by UTC's clock | It is over by the site's, if its names show that to be ahead | Y7 |
| A lone old date was owed by nobody | It is owed by each site that began before it | M2354 |

## Options

**Owe everything: every day, and every value that a site has ever had.** That is the simplest rule, and was not built. A table of weekdays, of customers' folders or of numbered batches would wait every night,
and an ordinary night must run unattended. So something is owed if it is a habit. The thresholds (three days in a row; breaks on fewer than three days, or on one in ten) are judgement, and were not fitted to real data.

**Need every hour that a bounded filter names** (proposed for Y7). `day = current_date` and `ts <= now()` would then always wait on a table that is loaded hour by hour. It was rejected on reading.

**Refuse a load without folders** (proposed for Y31). That breaks a setup that works. Taking all days between a load's bounds as loaded was rejected too, since one mistyped row would cover every later day.

## What failed

- The first version held every job after a day in the middle of a table was dropped, or was accepted as gone by `attach`. Two tests of `internal/run/attach` hung. An administrator who does that has said what is meant,
  so the table now records those dates (`Withdrawn`), and only a filter that names one waits. Drops from before the upgrade have no such record, and need a seal.
- It also held jobs without a filter after all sites had paused for three days. [J1](bugs/J1.md)'s random worlds count that as a sound history, and broke 8 checks. The rule gave way, and the test is unchanged.
- Counting every site in `Losers` as a feeder would have held jobs after an attachment is moved to another site, which the manual describes. A detach therefore leaves no sign.
- The model test failed 68 checks in its first 3,000 seeds. In 51, the remedy made a new wait: sealed hours counted as a site's habits, so it came to owe them on other days.
  Most others were numbered labels in a day that had ended in Osaka and not in UTC. After both fixes, and with the first weekend (below) left out of the model, 1,500 seeds passed.
- Two printed remedies were refused: a seal of an hour if the table's last load had whole days, and one under `--seal-by` of the day's columns. `owing.txtar` now runs each remedy.

## What it cost

- A day that all sites skipped, such as a holiday, holds jobs until each site has sealed it. That includes gaps from before the upgrade.
- A label or an hour that ends for good takes the seals of three days in a row.
- A site without date folders needs one seal for the days inside a load of many days.
- A mistyped date in the past holds jobs without a filter, until it is dropped or sealed.
- A table that is named in hours east of UTC, and has not yet been loaded on three days, may wait for hours that are not over, unless the job has `--time-zone`.
- Reading and judging ninety days of hours at seven sites allocates 53 MB, where it took 31 MB (`BenchmarkNinetiethNight`). The machine was too busy to compare times.

## What remains a warning, or unseen

In each case below, a sound table and one that lacks rows leave the same records. A rule that holds the second holds the first, on every night. Only a seal tells them apart.

- **The end of a history that was loaded at once,** under a filter without an upper bound. A finished data set looks the same. It is warned of. A table that has been loaded night by night now waits.
- **A pause of three dates or more that several sites have in common,** unless the filter names it. A shutdown looks the same. It is warned of.
- **The last hours that no site has,** under such a filter, while no site has anything later.
- **Values, hours or days that come and go,** or that were there only once. Nothing says that the next is due. A job still waits if a label that the site had just before is all that it would read of that site's last period.
- **A weekday that is missing in other weeks too,** and a young table's first weekend if the filter does not name it.
- **A zone that no name has shown:** hours that are over there and not in UTC. `--time-zone` closes this for a day that has ended in that zone.
- **More files of a partition that has some** ([M2350](bugs/M2350.md)), and **a site of which there has been no sign** ([M2352](bugs/M2352.md)).

Two warnings stay by choice, though a wait could be built. If some of a partition's rows were dropped or reverted and others stay, an administrator has said so, and the only remedy would be a seal, which shuts out the day's later loads.
And if all of a table's sites have been removed, there is nobody to wait for.
