# M2356: A copy of a file under another day counts twice if it looks just like a snapshot's second day

Kind: wrong answer
Status: a limit

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L9.
A file of 100 rows is corrected in one, renamed, and loaded under the next day. A job counts 200. So it does for an unchanged copy in the second day of an attached folder. Both look like the next day of a snapshot, which [M140](M140.md) and [M143](M143.md) chose to accept.

## What is refused

A file that has nearly all of the 30 or more rows of a file in one other partition is refused if there is a second sign (`tabledb/stray.go`). That holds for loaded and attached files alike.

- **The days before it.** A series is the partitions that differ only in their time, such as the days of one country. If the file's series has a third partition of many rows, and the repeated rows were never seen in another, the table is no snapshot. The name then does not matter.
- **Its name.** It is in the series of the other file, under another name that has no digit, weekday, month or value of its partition, such as `mended.csv`.

Where partitions have no time, as with countries or shops, only the very same bytes are a sign.

| The file | c29452b6 | a97ca6ca | Now |
|---|---|---|---|
| A snapshot's second day, or a second country's like list | Counts | **Refused** | Counts |
| An unchanged second day of an attached snapshot of three countries | **Refused** | **Refused** | Counts |
| `france.csv` after a like `germany.csv`, each in its country | **Refused** | **Refused** | Counts |
| A changed copy under any name, from the third day on | **Counts twice** | Refused | Refused |
| A changed copy named `mended.csv`, attached | **Counts twice** | Refused | Refused |
| A copy on the second day, named as a snapshot would be | **Counts twice** | Refused | **Counts twice** |
| A changed copy in another partition without a time | Refused only if oddly named | Refused | **Counts twice** |

## Why the rest cannot be mended

The attached half of the reproduction and the story `secondDayOfASnapshot` give braid the same folders, names and bytes. The right count is 100 in one and 200 in the other. No rule over its input can give both.

| What else braid could look at | Why it shows nothing |
|---|---|
| Earlier partitions | There is just one, and it is the original in both cases |
| The file's time | `cp` and an upload give a copy a new time, as an export has. `rsync` and `cp -p` keep the old one, also for a list that did not change and is rightly filed under each day |
| Dates in the rows | Those of a stray copy all lie before its day. So do the `updated_at` values of a snapshot in which nothing changed |
| How many rows changed | One corrected row is also one changed price |

The same holds for a second country, whose list may rightly be the first one's with a few other prices.

So one of the two must lose. a97ca6ca refused both, and asked for `--append` once. That stopped the second night of every new table of snapshots, and [M2744](M2744.md) came back; its tests were changed to expect that.
The snapshot is plain use and the copy is a mistake that must fall on one day in a table's life, so the snapshot now wins. Asking at the first load would stop every table, and skipping the file would lose a snapshot's day.

A copy that passes marks a loaded table as one of snapshots, so later copies pass too, until that load is dropped.
A file that has under 30 rows, or of which over a quarter has changed, is taken for a new one. The days before it are no sign for a copy of a file that was loaded or attached before disk format 15, unless an attached one has the same bytes.

## What it cost

A snapshot that changes wholly on its second day, and hardly at all on its third, needs `--append` once. No stored record changed.

## The tests

`check/bugs/M2356_copy_under_another_day_counts_twice.py` is unchanged. It demands the refusal of its renamed copy, and shows the limit on its attached table.
`TestACopyIsRefusedUnderAnyNameOnceTwoDaysHaveDiffered` in `internal/run/load` and the story `changedCopies` in `internal/run/attach` have the refusals.
`TestSoundPartitionsWithLikeRowsNeedNoFlag`, `secondDayOfASnapshot` and `secondDayOfManyCountries` have the sound nights.
