# Work that jobs share

**Question.** What do the night's jobs do twice, and does it pay to do it once? All figures are from `night` with seed 11 at scale 2.

| Option | What it would save | Built |
|---|---|---|
| Identical stages over the same pinned input, run and sent once | 7 of 150 small jobs and 9 of 42 medium ones repeat another, and no large one: about 2% of the kernel's time, and their few MB each | no |
| One scan for several jobs | Reading Parquet is a small part of a map: decompression was 3% of the kernel's time. Jobs would have to wait for each other | no |
| The same **map of one batch**, whatever else differs | half of the small jobs' maps | yes, `1616a2e` |

The first would also need a job to read another's unfinished output, and to survive its being cancelled. [Small tables](sending-less.md)
are the one thing that is sent once.

**What is alike.** People ask the same rollup for different periods. The SQL differs, but for a split that lies inside both periods the filter
passes every row, and the map gives the same file. So the planner lists the filter's conditions that admit one range of a column (*terms*).
Pruning, which reads each split's least and greatest values anyway, says which terms all its rows meet. A map's *recipe* is a hash of its SQL
without those terms, and of the hashes of its splits and wholes. Going term by term, the split at a period's edge is shared by all jobs with that edge.

**Where it is kept.** Outputs of up to 1 MiB stay in the node's memory, in two generations of 8 MiB a slot or five minutes. The lead remembers
which node has which recipe, as a hint, and has it *recall* (in the code now, *reuse*) the file without a slot. That is then the asking job's own, like any other.
Keeping files in the store would have needed an owner that outlives its job; in memory, rule 6 is as it was.

**Why it is safe.**

- A recipe names files by their hashes, so a load or a drop changes it. Wholes go by hash too: their fingerprints leave out sums of floats.
- It names the table too, since statistics are only their loader's word ([an attack](attacks.md#a-second-attack) showed why).
- Volatile functions are refused, and `now()` is a constant in the SQL. Programs, files read in place and SQL that tags rows with their place have no recipe.
- A split with a NULL in the column meets no term. Floats have none, as statistics do not show NaN. Nor has text that occurs twice in the map.
- The task always runs the SQL as it was written.

**Result.** Small jobs ran 2,380 maps in place of 4,699, and recalled 2,313; the rollup by status ran 326 of 1,503. Medium jobs recalled 70, since
their periods are short and their outputs large. Together with [two smaller changes](kernel-cpu.md#where-the-nights-time-goes) the night took 1,132 s of CPU in
place of 1,316, with `bad=0`. Runs under different loads differ by nearly that much, so the counts are the better evidence.

It gains nothing where filters are on columns that loads are not ordered by, as for the small jobs by SKU, or where no two jobs have one shape.
The cost is then a hash for each map.
