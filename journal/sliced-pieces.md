# A home's rows from slices stay apart in its piece

**Problem.** Packing and unpacking the second copy took half of a warm night's task time: 2,160 of 5,900 s on 30 machines. The home read, mapped and sorted a group's slices to make its piece.
Its pack then did all of that again to make [the base](slices-twin.md), and the twin did it a third time. The home also coded its piece tightly, only to decode it for the reduce.

**The limit.** Each of the two homes must read the slices once, bring their keys together, and write the Parquet. That is about two unpacks.

## Results

`BenchmarkWarmGroup` takes one group from 23 hourly parts of a copy to its second site. The figures are CPU ns for each of its million rows a side, as the mean of two runs in turns on a very busy machine.
Runs differ by a tenth, and the same code took a third less an hour earlier. The second copy's bytes stayed within 4% of what they were.

| Job | Code | Map | Combine | Reduce | Pack | Unpack | All |
|---|---|---|---|---|---|---|---|
| A staging table | Before | 760 | 690 | 1,160 | 1,830 | 1,830 | 6,270 |
| | The base from the piece, coded quickly | 760 | 410 | 1,060 | 1,120 | 1,570 | 4,920 |
| | And the rows passed on and left out, with [the new writer](parquet-writer.md) | 720 | 380 | 440 | **50** | 850 | **2,430** |
| The sensors' rollup | Before | 430 | 120 | 310 | 580 | 560 | 2,010 |
| | The base from the piece, coded quickly | 410 | 60 | 240 | 200 | 560 | 1,470 |
| | And the new writer | 460 | 70 | 210 | 230 | 530 | **1,500** |
| A join with a hot key, whose run does not qualify | Before | 420 | 300 | 400 | 1,060 | 870 | 3,050 |
| | After | 350 | 180 | 240 | 870 | 710 | **2,360** |
| A mean of floats, likewise | Before | 190 | 100 | 120 | 320 | 260 | 980 |
| | After | 200 | 40 | 90 | 300 | 240 | **870** |

That is 2.9 unpacks for the staging table and 2.8 for the rollup, against a limit of two. The map and the combine are the rest.

One night of `warehouse --form small` on three cores gave all 77 outputs right, and no unpacked part differed. Of its 61 packs against slices, 54 took the piece. Its copies fell behind, so it says nothing of speed.

**Small tasks.** The tight codec's trials cost several times the coding on a block of a few thousand rows. With fewer rows in them, a night's saved combines took 7.95 s for 8.86, and its packs 12.9 s for 14.5, for bytes within 0.5%.
A reduce of 100 rows went from 7.1 ms to 4.0, by the new writer and a shorter statement. A map of 100 rows still takes 6.9 ms, and a combine 1.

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

With the rule for ties, for windows or for zeros taken out, a test fails. My first test of the zeros did not, so there is a second.

## Wrong guesses

- I first meant to have both homes reduce everything. The bytes above, and `-0.0`, ended that.
- Taking the base from the piece gained a staging table only 11% in the first benchmark. Its data had a twenty-fifth of all rows under the key NULL, so the run never qualified. A group with such a hot key is still packed the old way.

## What is left

- The twin reads whole parts, which overlap its group about twice over on 30 machines. [Smaller row groups](parquet-writer.md) did not help. [Parts are now in line](parts-in-line.md) with the groups.
- A rollup's reduce groups rows in DuckDB that a merge could fold. By its profile that would spare about a tenth of the reduce.
- No group stays in memory from task to task, so a cold rollup that asks before sending gains only from the writer and the codec.
  **Its target of 800 ns a row after the map is not met.** It took 2,510, and was not measured again. In `BenchmarkSteps` the sensors' reduce went from 1,365 ms to 964, and pack and unpack from 2,600 to 2,310. The combine did not change.
- **`large-splits` misses its target of twice DuckDB's CPU.** At scale 0.33 it took 45.8 and 45.4 CPU seconds, or 3.0 and 2.7 times DuckDB's, and 47.0 or 2.9 times before. That gain is within the noise. Its maps were not changed.
- Reads under deletion vectors and a load's conversion were not worked on.
- A map asks DuckDB five questions of each Iceberg file. With files of a few hundred kB that is a quarter of its time.
