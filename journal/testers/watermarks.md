# Trying for a short answer from a stream that is behind

A model that wrote none of the watermarks tried them from the manual, on real processes at two sites. Site b was twelve hours behind unless a row says otherwise, and each count was compared with DuckDB's over the rows that had come and those that were still to come.
There were about 90 cases, on loaded, attached, Iceberg and Delta tables, most of them both declared and not. Each ran once. The finds were played again on 72aded98, unless a row says otherwise.

## Finds that are mended

| Table | Case | Rows, of 144 |
|---|---|---|
| Declared | A staging table is made without a bound, and a mart reads yesterday from it. The only sign was the warning that every sound night has ([M3423](../bugs/M3423.md)) | 36 |
| Declared | The bound comes from a calendar table | 36 |
| Declared | `day > (SELECT max(day) FROM daily)` stores the day that was cut, for good | 36 |
| Declared | Folders go by the local day at UTC+9, and a seal moved the watermark to midnight in UTC | 126 |
| Not declared | Kafka's `valid-through-ts` lags, while other partitions of the topic have rows of today | 108 |
| Not declared | One row from a wrong clock hid that the days before it had come piece by piece | 108 |
| Not declared | One log file a day grows between listings | 108 |

`NOT ts >= X` and `coalesce(ts, c) < X` also waited two days too long, and no longer do.

## Short answers that remain

All are without a warning, and belong to [M2350](../bugs/M2350.md). Those marked * were not played again, since their author left them as limits.

| Table | Case | Rows |
|---|---|---|
| Not declared | The table has a month's partitions, or none* | 108 of 144 |
| Not declared | One label stops at noon, while the site's other label goes on* | 252 of 288 |
| Not declared | A streamed day is dropped, and only its first piece has been loaded again* | 90 of 144 |
| Not declared | A stream's last two days were each replaced once* | 108 of 144 |
| Not declared | A folder's files were all written within an hour, as by `rsync` | 108 of 144 |
| Not declared | Every site's Iceberg table was compacted, and its snapshots expired, before it was attached, and none has rows of today. With rows of today at another site, it waits | 108 of 144 |
| Either | A site catches up with its newest rows first, or loads them beside an attached folder that is behind. That breaks a declared lateness | 108 of 144 |
| Declared | A site skips a whole day, which looks like a holiday* | 72 of 144 |

`day > (SELECT max(day) ...)` still stores the part of today that has come, and skips the rest tomorrow. That is what its SQL says, so bound it by `day < current_date`.

## What held

- Thirty-three forms of a bound, among them casts, `date_trunc`, `strftime`, `epoch`, patterns, `OR`, a join with constants, a view, and bounds at the very minute of a watermark.
- Jobs in Los Angeles and Tokyo over times with a zone, a `DATE` column, and folders by a western day.
- On declared tables: one row from a wrong clock, a label that lags, compaction, a rollback, and every site being behind.
- `--through` after a failed load, with an empty or a missing folder, and before a drop of its load, its site's rows or its table.
- `ts > (SELECT max(ts) ...)` over three runs lost no row.

## Needless waits

- A watermark lags by one file, so a site whose last file holds twelve hours holds the night until its next load.
- On a declared table with folders at UTC+9, `day = D` waits for midnight in UTC even after the site has sealed D.

## Not tried

Faults during a job, other than one dark site; more than two sites; programs; dbt itself on a declared table; copies and slices under a cutoff; and a stream in real time.
