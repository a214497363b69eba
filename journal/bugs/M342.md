# M342: On a table with --seal-by and no date, a job does not wait for a named partition unless the bare filter reached the scan

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it. A table is sealed by `batch`, and nobody has begun batch 2. `FROM n WHERE batch = 2` waits, but the same filter above a window, a ROLLUP or a FULL JOIN finished at once with no rows and no warning.
So did `batch IN [1, 2]`, `batch::INT = 2`, `(batch, x) = (2, 1)` and a text value with a slash. [E6](E6.md) and [E7](E7.md) had been fixed only for dates: the seals' question still looked only at the scan's own conditions, and knew two forms.

## The fix

The seals' question now has the filters that `reach.Trace` follows down to the table, as dates do, and the code that knew the two forms is gone. There is no calendar of batches to try, so `Filter.Named` tries the filter's own constants, with values around them.
A constant is named if some part of the filter holds for it and for none of those others, and if the whole filter passes it. So the spelling does not matter, and `city LIKE 'R%'` does not wait for a city called `R%`.

An open range, a pattern and a wider range of numbers still name nothing, as docs/sql.md says: nothing tells which of their values will ever exist, and a job that waited for them all would never run. They wait for every partition that is begun.

## What it cost

Such jobs now wait. So does a job that joins a list of constants on the sealed column, for each value in the list, as with IN. For a plain filter the question takes under 50 ms longer. For an OR of 300 values and another column it took 1.9 s in place of 0.7, and for an IN of 3,000 computed values 11 s in place of 6.

## The test

`TestAFilterNamesAPartitionToSealWhereverItStandsAndHoweverItIsWritten` in `internal/plan`, in which 20 queries failed without the fix. It also has filters that must name nothing.

## Attempts to break it

On real nodes, an independent tester named an unbegun partition in 36 ways, with joins, QUALIFY, CUBE, a parameter and odd text among them, and each job waited. Of 53 filters that should name nothing new, 49 ran.
The others, such as `contains('Rome,Oslo', city)`, waited for a seal of a constant that was no partition ([M504](M504.md)).
