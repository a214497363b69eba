# Tests that were changed with the second look at the scheduler

- **The reproduction of [B13](../bugs/B13.md)** supposed that every job of its 170 seeds fits alone, since the disks are sized by each site's peak. The two seeds that failed, 4000050097 and 4000050160, have a one-group stage
  whose rows at one site (4.6 and 3.8 MB) are more than any node there has free (4.0 and 3.4 MB). No scheduler could pass them.
  It plays the same seeds on the same disks, and excuses a failure only if its reason is "does not fit" and the job also fails so when it is run alone on those disks, from every site and under both placements.
  Those 170 seeds then pass, so it goes on to 1,240 more with no margin at all, which is stricter, and fails at 4000050284. It stops at the first failure. The simulator's own tests excuse nothing new.
- `tight` in `internal/sim/tight_test.go` was split in two for that, with the same draws. The disk of `internal/lead/schedule/admission_test.go` can report kept bytes, which are 0 in the existing tests.

No independent reader has checked these yet.
