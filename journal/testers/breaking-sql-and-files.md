# Trying to break the fixes to SQL and files

The same commands ran on two clusters of two sites each. One had 66e960da, and the other had b40e7e42 and later f66bfa6f. No faults were injected.
Each script was played on the new binary, where it shows its bug. All but M2752 were played on 66e960da too, and pass there.

## The finds

| Id | What goes wrong |
|---|---|
| M2740, M2746 | `--append --skip-loaded` doubles rows |
| M2741 | `--date-format` makes dates of ids, or refuses them |
| M2743, M2751 | A Parquet file without rows gives no types |
| M2747, M2748 | A drop takes away types that are still needed |
| M2749 | The fix for M2745 puts a marker into JSON |
| M2742, M2744 | Ordinary files are refused as copies |
| M2745, M2750 | Rewrites make right queries fail. M2745 passes on f66bfa6f |
| M2752 | `least` ignores COLLATE, as it did before |

## What held

- Of 105 queries in the zone Europe/Berlin, 83 gave the same names and values as CSV, and 4 failed on both binaries. Two differed because the new answer is right, and 16 are in M2745, M2749 and M2750.
  They covered casts, `date_diff`, `date_trunc`, sums with intervals, `least`, `approx_quantile`, `count(t.*)`, grouping sets, `unnest`, `COLUMNS`, PIVOT and semi joins on ranges. Types were compared only as far as CSV shows them.
- 63 random histories (seeds 0 to 11, 100 to 114 and 200 to 235) had up to twelve loads, replacements, reverts and drops each, with columns that widen. The rows were compared with a model after each revert and drop. None was lost, doubled or rounded.
- A Delta table gave the same answers through an append, a delete, a compaction, two restores, an overwrite and a checkpoint. So did an Iceberg table under `--trust-newest`, through an append, a delete, an overwrite and a rollback.
- A drop did not narrow a column under an attached file that needed the wider type, nor under the rest of a load.
- Twelve filters on a partition column behaved alike on both binaries. Two were answered, and ten that reach a missing day had no answer after 2.5 seconds.

## New refusals that are documented, and so were not filed

These files loaded before, and are now refused with the advice to add `--trust-rows`.

- `name,size` with `shirt,M` above `shoe,42` and `boot,44`, which is taken for a row of units.
- A quoted `\\fileserver`.
- A quoted field of a TSV file, whose second line is indented by a tab.
- A last row of only NULLs.
- A data dictionary with the row `name,Label,text` under `name,label,type`.
- `id, name` with `1, Ann`.

A `latest.csv` that is a copy of a loaded file now stops a script that has `--skip-loaded`.

## Leads that there was no time for

- A load that runs while a drop narrows its table, above all at a site that is cut off.
- Heals and restores after a narrowing.
- Retention, which may take a column's type as the drop in M2748 does.
- Fingerprints that 66e960da stored, read after an upgrade.
- The rewrites in writes and through the Postgres port.
- The speed of queries whose bounds are now hidden from DuckDB.
