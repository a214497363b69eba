# What the work on the links gained

**Conclusion.** The target was a `backlog` 1.3 times faster than at `36a4672`. It is **1.06 times** faster on each of three fresh seeds, with 1.07 to 1.21 times fewer bytes. The web host's night, which nothing was
tuned on, is 1.10 to 1.23 times faster, and `night` 1.16 to 1.47 times. [The table and the picture](past-measurements.md#nights-in-which-the-links-bind) have every run. All 19 were right.

The ideas have their own entries: [one market](one-market.md), [asking before sending](asking.md), and others in [the index](README.md).

## Why fewer bytes gave so little time

This is read from each site's use of its links, in steps of two or three seconds. None of it was tested by a change.

- **The saved bytes were mostly on links that had room.** In seed 482911 the night sent 16% less, but Hamburg only 11% less. In seed 482912 Mumbai's outgoing links were full nearly throughout, before and after, and the night sent 17% less to end 7% sooner.
- **The links that bind are less full than they were.** Hamburg's outgoing links were 91% used over the first of those nights, and 86% after. The end is more ragged: they are short of data for the last 10 to 20 s, where it was about 5.
  An exchange that asks first has more steps in a row, which may be why.
- **The first 8 to 15 s are nearly idle,** as they were before. The simulator fills the links within 2 to 6 s, so it cannot show this loss or a cure. It is a tenth of the shortest night, and the first thing to look at.

One more run of seed 482911 had `--placement priced,no-asking`. It took 197 s against 189, sent 1,668 MB against 1,485, and used 1,607 CPU seconds against 1,745. Its small jobs waited
13.0 s at the median against 17.4, but the host was busy at times during that pair, so asking's cost to them is not settled.

## Small jobs

They were to wait no longer than before. Over the three `backlog` seeds their median went from 14.6 s to 12.4 s, and their slowest from 24.4 s to 24.6 s. Seed by seed it is mixed: the median is 10% worse in one, and the slowest 39% worse in another.
On the other two nights both are better in every seed. [One rule had cost them 30%](small-jobs-in-a-burst.md) in the simulator, and was mended before these runs.

## Not kept, or not done

- **Trusting the planner's guess of a rollup's output when it is under 0.3 of the input,** so that jobs with a `HAVING` stay at the largest site. On four simulated seeds the time was 0.99 to 1.00 of what it was, and the bytes 0.98 to 1.00. It has no commit.
- **The recordings in `bench/recorded` are from before the new shuffle.** Their tasks cost about 1.6 times today's, so the predictor overstates CPU and small jobs' waits. A new one needs a quiet machine of 32 cores.
