# M2441: A `DELETE` of other rows ends the mark of a partial table, which then answers without the missing site and without a warning

Kind: wrong answer
Status: open

## Who found it

The tester of the fix for M2200 found it.

## How it showed

A night is inserted with `--allow-partial`, without site b. `DELETE FROM daily WHERE k IN (3, 4)` then takes out the rows that site a had that night. A count of the rows of site b on that day now gives 0, with exit code 0 and no warning. It showed in every run, with no fault. If the `DELETE` leaves one row, the answer is marked, which is the control.

Two more cases showed in a table partitioned by `(day, region)`, and are not in the script: `DELETE ... WHERE region = 0`, and a dynamic overwrite of region 0 alone. Each ends the mark, though it is region 1 that is missing.

## The promise

Promises 6b and 39d, and docs/late-data.md: everything that is computed from a partial result is marked. The journal of M2200 states the rule that ends a mark, but not that it can leave a short answer unmarked.

## The cause

`partialWrites.after`, in `internal/ledger/segment_partial.go`, ends a mark when the partitions in `Until` have been emptied or overwritten. Those are the partitions of the rows that the statement had. The missing rows may lie elsewhere, and need not pass the filter of the `DELETE`.

## The proposed fix

Let a `DELETE` end a mark only if its filter is certain to take every row of `Within`. For an overwrite, end the mark only if the overwriting job has read, in full, the input that the mark names as missing, or has replaced all of `Within`.
