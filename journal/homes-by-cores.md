# Homes in proportion to the sites' cores

## The problem

In [the pilot on separate machines](warehouse-at-size.md#the-pilot), Mumbai had a tenth of the nodes and the best links, and was a home of 1.6 times its share of the keys.
The small sites' cores were 85% busy while Hamburg's were half idle. Mumbai also reached its cap on disk space first, and every copy then gave up rows.

My first guess was that homes ignore cores. They do not. There were two causes:

- The second home was charged only for unpacking, and on a link that is too fast for packing, for nothing. But it holds as many bytes as the first, and works through them at night.
- The solver lowers the longer of the links' and the cores' times. So it gives a small site all the keys that it can work through while the links are busy. In a chain those times add up instead.

## The options

Each row is 12 networks of seven sites with 40 to 3% of the cores, in the decider alone. A cell is the greatest of the sites' shares of homes over their shares of cores: the median network's, and the worst's.
The reference night's links carry about 0.4 MB/s for each slot, and the pilot's carried 5 to 10.

| All links' MB/s for each slot | 0.05 | 0.2 | 0.4 | 0.8 | 2 | 10 |
|---|---|---|---|---|---|---|
| Before | 4.8; 9.5 | 3.1; 3.3 | 2.4; 3.2 | 1.7; 2.0 | 8.0; 12.8 | 4.7; 11.1 |
| Both homes are charged in full | 4.8; 9.5 | 3.2; 4.8 | 1.9; 2.4 | 1.4; 1.6 | 1.1; 1.1 | 1.1; 1.1 |
| That, and the least sum of the two times among five solves | 2.4; 3.2 | 1.7; 2.4 | 1.6; 1.9 | 1.4; 1.6 | | |
| **That, times the bytes sent** | 2.4; 3.9 | 1.7; 1.9 | 1.5; 1.9 | 1.4; 1.6 | 1.1; 1.1 | 1.1; 1.1 |

At 0.4 the third row took the model's sending from 275 to 285 s, and its computing from 240 to 193. At 0.2 those were 529 to 545, and 393 to 209.
Three solves in place of five gave 312 and 177 at 0.4. The third row spread a table that lies at one site over other pairs, which sends its rows twice, so the last row counts the bytes.

A fixed cap of 1.25 times the fair share was rejected, since it would hurt where cores are plentiful. The gain in a real night has not been measured by itself.

## What is left

A copy has at most 21 ranges, so a site with 3% of the cores has one or two of the 42 homes, or 0.8 or 1.6 times its share. Homes also take no account of disks: a site whose disks are small for its cores still shrinks every copy, and `braid doctor` names it.

**It may have a cost that I did not measure.** On one later seed of `warehouse` (353527) the slowest link carried 8.9 times a cold day's bytes, where earlier seeds had at most 2.0. More keys at the large sites would do that if the link between them is the slowest. Play that seed with and without this change.
