# M2357: A CSV file that is cut inside its last value loads with the shortened value

Kind: wrong answer
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L11.
`2500` is cut to `25`, and the sum is 125 for 2,600. The load exits with 0, and only notes that the final line break is missing.

## What has been done

It is mended where there is evidence. A load refuses such a file if most of the command's plain CSV files, loaded or not, end with a line break (`refuseCut` in `load/doubts.go`,
and `TestAFileThatAloneLacksItsLastLineBreakIsRefused`). That covers a nightly folder.

It stays open for a file that is loaded alone or attached. The cut file is, byte for byte, the whole file of a writer that omits the last break, as RFC 4180 allows.
So no rule can refuse the one and accept the other. Refusing both would stop every such writer's sound nights, and would still miss a cut at a row's end.
Only the writer can close this, by renaming a file once it is whole, or by compressing it.

## The test

`check/bugs/M2357_csv_cut_in_its_last_value_loads.py` is expected to fail.

## Safer defaults that were weighed

A default may change only if a sound night still runs unattended, and ordinary files still load.

| Rule | Why not |
|---|---|
| Refuse a missing last line break until the table is told once to allow it | Such a file is ordinary: RFC 4180 allows it, and `"\n".join(rows)` writes it. Its first load would be refused, and so would a night on which one of a table's writers changes |
| Refuse it only if the site's earlier files all had the break | The same for a new writer, or for a correction that was typed by hand. It also leaves this reproduction open, whose file is its table's first |
| Set the last line aside under `--on-error quarantine` | A writer that omits the break would lose a sound row of every file |

Each would also catch only a cut in the last value, and none at a row's end. One more case is now refused: where the header ends with a delimiter, a row without it.
