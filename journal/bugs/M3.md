# M3: An EXISTS, or a LIMIT above a join, does not end a recursive WITH

Kind: crash or hang
Status: open

## How it showed, and its cause

These two forms are left over from [E11](E11.md): a recursion with no end of its own under an EXISTS, and one on the right of a join below a LIMIT. DuckDB answers both at once.
Braid stores the recursion whole in a stage of its own, so the job runs until one of its limits ends it. No answer is wrong.

## What was tried

E11's fix leaves a LIMIT and its recursion to DuckDB in one piece (`plan/bind/endless.go`). It was not extended to these forms.

## The test

M3_exists_over_recursion_hangs.py is expected to fail.
