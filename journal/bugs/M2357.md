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
