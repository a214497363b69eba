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

## Homes across the slowest link

On seed 353527 of `warehouse` the slowest link carried 8.9 times a cold day's bytes, and I suspected the change above. It was a small part of the cause.

That seed's slowest link joins Hamburg and Chicago, the two largest sites, and another slow one joins Hamburg and Osaka. Homes are chosen early in the day, when the benchmark's links are eight times as fast as at night.
The cores' time is then the longer. The solver lowers only the longer time, so it fills any link for as long as the cores take. I had guarded against the opposite case alone, by asking it with slower processors.
So 5 of the 21 ranges of `readings` had their homes across those two links. A second copy cannot take a detour, so at the night's rates the copies fell behind, and `cards_week` found only 61% of its input copied.

Now it is asked with eight speeds of processors, on both sides of that at which the two least times are equal, and a link counts for half of its typical rate.
Each cell is the median and the worst of 24 networks like the benchmark's, in the decider alone. The first column multiplies the rates of the benchmark's day, so 1/8 is its night, and the pilot had 1.4 to 2.7.

| Links | Rule | Sending, s | Computing, s | MB | % of those on the slowest link |
|---|---|---|---|---|---|
| 1/8 | Slower processors only | 1.02; 1.53 | 0.65; 0.98 | 8.4; 9.3 | 0.6; 1.1 |
| | **Both sides** | 0.93; 1.53 | 0.65; 1.09 | 8.6; 9.4 | 0.5; 1.1 |
| 1 | One solve, and the second home not charged | 0.42; 0.60 | 0.63; 0.65 | 7.7; 7.8 | 0.9; 4.9 |
| | Slower processors only | 0.42; 0.64 | 0.44; 0.55 | 7.5; 8.1 | 0.4; 6.4 |
| | **Both sides** | 0.21; 0.32 | 0.55; 0.76 | 7.8; 9.2 | 0.4; 2.7 |
| 3 | Slower processors only | 0.24; 0.42 | 0.44; 0.44 | 7.5; 7.5 | 0.4; 7.9 |
| | **Both sides** | 0.09; 0.14 | 0.47; 0.65 | 7.6; 8.8 | 0.4; 3.8 |
| 20 | Slower processors only | 0.04; 0.09 | 0.44; 0.44 | 7.5; 7.5 | 0.6; 14.6 |
| | **Both sides** | 0.02; 0.04 | 0.44; 0.55 | 7.5; 7.9 | 0.6; 6.9 |

**The price** is that the busiest site computes for 7 to 25% longer where links are only a little faster than the cores need. That is usually one home more at a small site.

On that seed, in the full form with debug logs, one run each, this change alone gave:

| | The slowest link, MB | MB at night | MB in 24 hours | The night, s | `cards_week` found copied |
|---|---|---|---|---|---|
| Before | 46.5 | 182 | 1,266 | 33.9 | 61% |
| After | 17.7 | 110 | 1,536 | 36.6 | 99% |

The slowest link is now at 2.5 times cold's. The 24 hours sent more because the copies caught up. **The night was no shorter,** and the 57 s of the first report did not recur with either rule.
This seed kills the node that has Chicago's voter. [The other entry](warehouse-where-the-time-goes.md#what-three-traced-nights-showed) says what that costs.
