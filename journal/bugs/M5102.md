# M5102: With a copy by key, a file that no job ever saw changes an attached table's types and columns for good.

Kind: wrong answer
Status: open

## Who found it

The tester of copies by key, at a97ca6ca.

## How it showed

Wrong answer. Plain use. Of slices and copies: "This never changes an answer or a wait" (docs/slices.md).

A folder is attached, and its table has `--copy-by k`. A wrong file, with `amount` as a DOUBLE, lies there for a few seconds between two jobs, and is taken away. From then on `amount` is a DOUBLE, though every file has a BIGINT. `sum(amount // 2)` gives 37497500.0 where DuckDB, and the same table without a copy, give 37495000. There is no warning. It repeated 3 times in 3.

Other forms, each seen once beside a table without a copy:

- A column that only the wrong file had stays in `SELECT *`. So does `hour`, if the file lay in a folder `hour=3` by mistake.
- A right file that comes later fails every job on its partition. In one case it had a BIGINT above 2^53. In the other it had an INTEGER column that the wrong file had as text. The message's remedy is to detach the table.
- `braid jobs --stale` lists an output whose input is just as it was when the job read it.

## The cause

While a table has a copy or slices, its sites list it between jobs (`run/slicer/listing.go`). `run/attach/ahead.go` keeps those files from counting as seen, but `commitListing` still widens the table's columns by them, and nothing narrows those when the file goes.

## The fix

None yet. The finder proposed this. A listing between jobs must record nothing if it would change the columns or the allowed widenings. Leave such a file to the next job.

## The test

`check/bugs/M5102_file_that_no_job_saw_retypes_a_copied_table.py`.
