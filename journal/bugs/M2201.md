# M2201: a partial statement that writes no rows leaves its table short, and unmarked

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, beside M2200.

## How it showed

A table collects rare rows, such as overweight parcels. One night site b is late, and the `INSERT` is run with `--allow-partial`. The other sites have no such rows that night, so it adds none.
The statement warns that it is partial. But `FROM overweight` and `SELECT count(*) FROM overweight` then answer with exit code 0 and no warning, though b's rows are missing.
If the statement adds even one row, both are marked. A partial `DELETE` that matches nothing, because the rows that name its victims are at the late site, leaves no mark either. It shows every time, with no fault.

## The promise

Promises 6b and 39d: all that is made from a partial result is marked, and so are partial tables.

## The cause

A table's marks are those of the jobs that wrote its segments (`Partial` of what `Segments.Locate` gives, as used by `source.parts` and `driver.ChooseSegments`). A statement without rows adds no segment.

## The fix

[M2200](M2200.md) has the fix, its cost and its tests.
