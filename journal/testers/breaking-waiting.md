# Breaking the fixes to waiting and to partitions' names

The tester of the fixes to waiting read b48bdc05 and 7efbaf0e, and tested 25f2487d on real clusters of one to three sites. Most cases also ran on 66e960da, from before the changes.
There are 18 finds, of which 15 are regressions. Each has a script whose control passes, and which showed its bug in both plays of its final form, the second with nine at a time on three cores. Each was also seen once before that, in an exploring script.

## Regressions

| Id | Kind | What happens |
|---|---|---|
| M2700 | Lost data | A drop of `05:00:00` deletes the partition `14:00:00+09:00` |
| M2710 | Wrong answer | One site's later day excuses a late site's yesterday |
| M2701 | Wrong answer | A label named like `price_bucket` is never awaited |
| M2702 | Wrong answer | A usual combination of labels is not awaited, if one column's values come and go |
| M2703 | Wrong answer | A label that 71 hours in a row had is not awaited |
| M2704 | Wrong answer | A day with only a NULL label counts as whole. It used to have a warning |
| M2713 | Wait | Under `--seal-by batch`, `week` or `month`, no seal ends the wait for a holiday |
| M2705 | Wait | A quarterly table waits for the months between |
| M2706 | Wait | A site without folders holds every night, beside `year=/month=/day=`, months or timestamps |
| M2712 | Wait | Attached hours of two eastern zones wait for hours that have not begun |
| M2714 | Wait | A row from after midnight holds the night for today's other labels |
| M2717 | Wait | A filter that leaves out the missing label of that day waits for it |
| M2708 | Wait | The value of an unknown flag is owed as a data file |
| M2709 | Wait | A range of weeks over New Year needs the seals of weeks 54 to 100 |
| M2707 | Refusal | The text `app=1.10` is refused as a spelling of `app=1.1` |

M2707, M2709 and M2714 follow the letter of the new documents, and M2708 names a second remedy that works. They are listed because a whole night that ran before now stops.
All of these scripts pass on 66e960da, except that of M2704, whose control only warns there.

## Older bugs

| Id | What happens |
|---|---|
| M2711 | Times that end in `+00:00`, as Polars writes them, are no dates, so no late site is awaited |
| M2715 | Under `--seal-by day,region`, an open filter finishes without an unsealed usual region |
| M2716 | A missing `hour=8` of a text column is not awaited |

The controls of these three scripts need the new rules, so they fail on 66e960da. The exploring scripts showed the same silent answers there.

## What held

- The printed seals ended the waits for skipped days, hours and labels in about 15 layouts. Those include fractions, escapes, two dates, a month above a day, and `--seal-by day,region`.
- Twelve drops by other spellings took only equal values or were refused: doubles, booleans, text, NULLs, escapes, integers and times.
- A replacement over two spellings of an hour was refused for its unmatched file. `forgo app=1.1` left the failure of `app=1.10`.
- Three tables with gaps made by retention did not wait. Nor did tables after a whole day or month was dropped at all sites.
- Weekday, weekly, month-end and quarter-start tables of days did not wait. Seven filters on sealed batches named the right seals.
- Partial unions and joins had the right counts with a late site, a dark one, a drained one and a removed one.
- After an upgrade from 571efa79, ten spellings of folders loaded their next night and gave the right counts. The old release had refused three others.
- A random comparison of both binaries was cut off by its time limit after seeds 0 to 53 of 110, with 162 queries. Of 84 on tables that lacked rows, 76 waited (53 before), 5 warned, and 3 were silent, as before. Those 3 had no filter, on a table of one day.
  Of 78 on whole tables, 8 now waited; see the first lead.

## Leads that were seen and not filed

- In a table's first two weeks, a whole night waits for a first Sunday off, or for the first weekend of a label that rests then. Only a whole table's Saturday and Sunday together are excused.
- A day that was dropped before the upgrade holds jobs afterwards, until it is sealed. The journal says so, but a search of CHANGELOG.md found none of the new waits.
- A table that went from weekly to daily waits for the days between its old weeks. A young table of every second day waits under `BETWEEN`.
- After a day is dropped at all sites from a table with two dates, jobs wait for its second date. With `--date` declared, only a filter on the second date does.
- A drop of one hour, or of each label of a day in turn, now makes jobs wait. docs/waiting.md also lists that under warnings.
- A job with `--allow-partial` that was submitted just after a late site was killed gave no answer in 30 s, on both binaries. The next one answered at once.
- A first load of `week=202601` to `week=202652` is refused on both binaries, since the first twelve pass for months.

## Leads that there was no time for

- All rules for tables that were loaded night by night, which need other clocks. By reading, `needNext` excuses neither a first weekend nor a withdrawn date.
- One Saturday's load in a weekday table should make the Saturdays within four weeks owed, by reading.
- Changes of daylight saving time, labels in Iceberg and Delta tables, jobs that are programs, and `Feed.Unread` with slices or a change of driver.
- No run had faults under load.
