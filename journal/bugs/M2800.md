# M2800: After a node dies, a job mixes two runs of a sample or of a tie if they differ only in columns of floats

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, by reading how runs are told apart.

## How it showed

A query draws `USING SAMPLE 1000 ROWS` of a `DOUBLE` column in a `WITH` entry, and gives each row beside the sample's total.
The node that drew the sample is killed after the total has been broadcast, while the last stage still waits for another site.
The sample is drawn again, and the total is not computed again. The job finishes with no warning: its rows add up to 25,114,805, and each says that the total is 25,211,349.
All values are whole numbers, so this is no rounding. With the same values as `BIGINT`, and the same fault, the two agree.

## The promise

3, "Runs that differ never mix", and so 1 and 79. No single-site run gives this answer.

## The cause

`markLoose` (internal/plan/rewrite/loose.go) means to leave sums of floats out of fingerprints. But it takes for such a sum every column that holds a float and is made by a Group, a Window or an Opaque node, except by `min` and `max`.
That includes every float of a sample, and `any_value`, `first`, `arg_max`, `mode`, `lag` and `list` of floats, whose reruns differ by more than rounding.
It also includes whatever is computed from them, of any type, such as `row_number() OVER (ORDER BY total)`, since `Controls` lacks a window's order and an aggregate's arguments.
The rerun's part then has the first one's fingerprint, so `choosePart` (internal/decide/job/rules/rules.go) keeps all that was made from the first.

## The fix

A column is loose only if it is a float that comes from a listed arithmetic aggregate, and no choice lies at or below any step that carries it. A choice is a step that is not split, a `LIMIT`, an `ASOF JOIN`, or an aggregate or window that depends on the order of ties (`rewrite/loose.go`).

## What it cost

More sums of floats now count in fingerprints. If such a sum rounds otherwise after a loss, the later stages run again, and its partial results are merged by DuckDB.

## The test

`check/bugs/M2800_two_runs_of_floats_mix.py`, which shows the bug without the fix.
