# Tests that were changed with the second look at the scheduler

- **The reproduction of [B13](../bugs/B13.md)** supposed that every job of its 170 seeds fits alone, since the disks are sized by each site's peak. The two seeds that failed, 4000050097 and 4000050160, have a one-group stage
  whose rows at one site (4.6 and 3.8 MB) are more than any node there has free (4.0 and 3.4 MB). No scheduler could pass them.
  It plays the same seeds on the same disks, and excuses a failure only if its reason is "does not fit" and the job also fails so when it is run alone on those disks, from every site and under both placements.
  Those 170 seeds then pass, so it goes on to 1,240 more with no margin at all, which is stricter, and fails at 4000050284. It stops at the first failure. The simulator's own tests excuse nothing new.
- `tight` in `internal/sim/tight_test.go` was split in two for that, with the same draws. The disk of `internal/decide/lead/schedule/admission_test.go` can report kept bytes, which are 0 in the existing tests.

## The verdict of an independent reader

**The reproduction was not as strict, and has been tightened.** It asked the scheduler under test whether a job fits alone. With both mends of B13 undone, five of the seeds that they mended failed again, and it excused four
(4000050506, 4000050796, 4000050851 and 4000051082). Of the original 170 seeds it now may excuse only the two that are named above, and only if they also fail alone. The other 168 are judged as they first were.
The two do have a stage with one reducer and do fail alone; their sizes were not measured again. The further seeds keep the wide excuse, so a pass there would not prove the bug fixed.

**It is deterministic for a given commit.** With one thread and with three it failed at seed 4000050284, at the same simulated millisecond, after about a minute. A change to the deciders can move the seeds.

The split of `tight` keeps its draws in the same order, and the kept bytes change no existing test. Both are accepted, by reading.
