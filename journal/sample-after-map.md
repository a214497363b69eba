# Sample the map's whole output, with one lot for each key

**Problem.** Groups must hold about equal bytes, even if 30% of them lie in a narrow range that a sample of the input could
miss. Placement also needs to know how much a site's combine will shrink its rows, and how much merging two sites' pieces
on the way would save, before either has happened.

**Options.**

1. *Sample a few splits first,* then map straight into groups. One pass fewer, but logs are ordered by time, so a few splits
   are not a fair sample; a miss needs a second mechanism that splits groups later; and it says nothing about overlap.
2. *Sample every map task's whole output.* Nothing can be missed. It costs a second pass (the cut) over the map's output,
   and no piece can leave before the slowest site has mapped.

**Chosen: 2,** by reasoning; option 1 was not built. It removes the need to split groups at all. (Later, option 1 was added in front
of it, with the whole sample as its check: [an early start](early-start.md).)

**One sample does three jobs.** A key is kept if `rows / lot` is high, where the lot is a hash of the key, the same on every
node (priority sampling with shared randomness). So:

- heavy keys are always kept, with their true counts, which is how the planner learns of a hot key;
- a key kept in one file is kept in every file that has it, so merging the samples counts distinct keys, and foresees the
  size after combining;
- the same holds between sites, which gives the bytes held by exactly each set of sites. That table is what lets the
  placement price merging on the way.

`internal/decide/sample`'s tests hold these to 10%, 10% and 20%. A sample is about a thousandth of the bytes that it describes.
