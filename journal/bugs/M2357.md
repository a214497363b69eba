# M2357: A CSV file that is cut inside its last value loads with the shortened value, if its site has shown no other way to end a file

Kind: wrong answer
Status: a limit

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L11.
`2500` is cut to `25`, and the sum is 125 for 2,600. The load exits with 0, and only notes that the final line break is missing.

## What is mended

Each load records whether its CSV files ended with a line break (`tabledb/last_lines.go`). If all that a site has given a table did, a file without one is refused, whether it is loaded or attached.
So from a site's second file on, the unattended nights are covered. If a writer has changed, `--trust-rows` is needed once, since the table then has a file of that kind.
A first load also refuses such a file if most of the command's other files have the break.

## Why the rest cannot be mended

Two cases are left: a site's first file, and the files of a writer that never adds the break. There the cut file is, byte for byte, a whole file that RFC 4180 allows, and nothing else is known of its writer.
A cut at a row's end shows in no case. Only the writer can close this, by renaming a file once it is whole, or by compressing it.

| Rule | Why not |
|---|---|
| Refuse the first file too, until the table is told once to allow it | It is one condition in `EndsLines`. But such a file is ordinary: many editors save it, and `"\n".join(rows)` writes it. Everyone who has one would be refused at their first try, and would pass the flag without a thought. So it would catch only a first file that is cut, where the load already says that the break is missing |
| Set the last line aside under `--on-error quarantine` | A writer that omits the break would lose a sound row of every file |

## What it cost

A correction that is saved without the break needs `--trust-rows`, and the site's files are then not checked until that load has left the table. Loads from before disk format 15 have no such record, so the check begins with a site's second load after the upgrade.

## The test

`TestAFileThatLacksTheLastLineBreakOfItsSitesEarlierFilesIsRefused` in `internal/run/load` and the story `fileIsCutInItsLastValue` in `internal/run/attach` have the mended cases.
`check/bugs/M2357_csv_cut_in_its_last_value_loads.py` has a first file, and is expected to fail.
