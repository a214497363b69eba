# M5105: Dropping a table makes `--slice-bytes-per-day` forget what its copy has sent.

Kind: other promise
Status: open

## Who found it

The tester of copies by key, at a97ca6ca.

## How it showed

Other promise. Plain use. `--slice-bytes-per-day` is "a cap on what slices send over all links in a day" (`braid policy --help`).

A staging table has `--copy-by k`, and the cap is 3 MB. It is dropped and loaded anew eight times. Its slices send 6.7 to 7.3 MB, and nothing bounds that. The same loads without the drops stop at 2.5 MB. It repeated 3 times in 3, once with six loads.

## The cause

The day's bytes are kept in each series' own record (`History.Spent`), and `allowance` in `run/slicer/tend.go` adds up the series that exist. A drop removes the series. I infer that `--end-copy-by`, a dropped column and a residency rule do the same.

## The fix

None yet. The finder proposed this. Keep the day's total in one record that outlives the series.

## The test

`check/bugs/M5105_dropping_a_table_resets_the_cap_on_slices.py`.
