# A home's rows from slices stay apart in its piece

**Problem.** Packing and unpacking the second copy took half of a warm night's task time: 2,160 of 5,900 s on 30 machines. The home read, mapped and sorted a group's slices to make its piece.
Its pack then did all of that again to make [the base](slices-twin.md), and the twin did it a third time. The home also coded its piece tightly, only to decode it for the reduce.

**The limit.** Each of the two homes must read the slices once, bring their keys together, and write the Parquet. That is about two unpacks.

## Options

| Option | Outcome |
|---|---|
| Pack inside the reduce | Spares only the reading of the part, a fifth of a pack. The rest is the base |
| Both homes reduce, and compare hashes | Not built for rollups. The twin needs every new row, where a difference has only the values that won: 8.6 MB against 1.2 in an earlier run. A reduce would also have to give one order whether or not DuckDB spills, and its unchecked mapped files would break rule 3 |
| Let the reduce read the slices, with no map or combine | The cheapest, by about a fifth. But the driver's sample, the run's fingerprint and every label would change their meaning, and a group could no longer be reduced elsewhere |
| **Take the base from the piece** | Chosen. No order, report or rule changes, and the bytes stay the same |
| **Leave out a staging table's rows unread** | Chosen for a Reduce that only names columns. There both homes do reduce, since the new rows are all that a difference would hold |

## Design

Combine writes the rows from slices as a run of their own, ahead of the site's other rows (`kernel/sliced_piece.go`). Pack takes that run, and the twin makes the same one from its slices. So the run must depend on the rows alone:

- Ties are broken by all lanes, and a key's rows are brought together wherever a merge's windows end. A key with over 16,384 rows is too large for that.
- A minimum of `0.0` and `-0.0` is whichever came first, and so with NaNs. A base need not be right, only alike, so both sites write these in one way.
- A sum of floats, `any_value` and `arg_max` depend on how the rows were divided among tasks. So does a side that only DuckDB can combine.
- A copy's parts are cut by a key that shares only its first term with the stage's. The rows of a bound's own first term may lie in a part that the twin is not told to read. So the base leaves those keys out. I found this by reading, before any run.

Combine says whether its run qualifies. If not, or if the twin lacks one of the parts, the pack reads the slices as before. The twin still checks the part's hash, so a mistake here costs bytes and never a row.

**Coding.** A run of 4,096 rows or more is coded quickly. The lead reports the size that it would have on a link, and has it combined once more if it must cross one.

**A Reduce that only names columns** runs without SQL (`kernel/passing.go`), as does the sort of a copy. A staging table's part then begins with the very rows of the run, so its pack reads only the part's end.

## Wrong guesses

- I first meant to have both homes reduce everything. The bytes above, and `-0.0`, ended that.
- Taking the base from the piece gained a staging table only 11% in the first benchmark. Its data had a twenty-fifth of all rows under the key NULL, so the run never qualified. A group with such a hot key is still packed the old way.

## What is left

- The twin reads whole parts, which overlap its group about twice over on 30 machines. [Smaller row groups](parquet-writer.md) did not help.
- A rollup's reduce groups rows in DuckDB that a merge could fold. By its profile that would spare about a tenth of the reduce.
- No group stays in memory from task to task, so a cold rollup that asks before sending gains only from the writer and the codec.
- A map asks DuckDB five questions of each Iceberg file. With files of a few hundred kB that is a quarter of its time.
