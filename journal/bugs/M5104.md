# M5104: A copy by key serves values in a type that the table has given up, so whole numbers get fractions.

Kind: wrong answer
Status: open

## Who found it

The tester of copies by key, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "A finished job gives DuckDB's answer over all of its input" (docs/guarantees.md), and "This never changes an answer" (docs/slices.md).

Two sites attach Delta tables under one name, with a copy by `k`. `amount` is an INTEGER at a and a DOUBLE at b, so the table has a DOUBLE. Site b then rewrites its table with DECIMAL(38,18), and the table's column becomes that. A `GROUP BY k` now gives 7135000.000000000079691776 for a sum of whole numbers, in 2,992 of 3,000 groups. Without the copy all are right. The slices are not made again, so the error stays. It repeated 3 times in 3.

## The cause

`CopiedBy` in `decide/slicing/copy_read.go` assumes that "a later type only widens". It checks the copy's type against the table's type when the slice was made, and never against today's. But types also go back: a snapshot makes the columns anew (`shapedBy`), and a drop or a revert narrows them (`narrowed`). So site a's integers go through DOUBLE on their way to the DECIMAL.

## The fix

None yet. The finder proposed this. Read a slice's column only if every change of its type since then was a widening. Otherwise the slice is astray, and is made again.

## The test

`check/bugs/M5104_copy_keeps_a_type_that_the_table_gave_up.py`.
