# Tests of the scheduler that changed with H1 and H2

- `TestTheLargestJobHasItsShareOfAnySite` expected two of its four jobs to get nothing for a minute, which is the starvation of H1. It now expects them to have the
  neglected jobs' quota, at the small job's cost. The largest job's two thirds and the tolerance are as before.
- The transcripts `slots/starving` and `slots/urgent` were written again. In the first, the patient job now has the second quota too, so it finishes twice as many tasks, and the urgent job has
  0.91 and 0.89 of the slot where it had 0.94, and the evicted task finishes at 520 s, not 515. In the second, the urgent job finishes 1,144 tasks where it finished 1,148, which shifts the moment at which it is cancelled.

## An independent reader's verdict

Both changes stand, and the diff of `lead/schedule` has no other change to an expectation.

- The old test demanded that two waiting jobs get nothing, which "no job starves" forbids. The new one still fixes all four shares within the same 0.04. On one slot the sixteenth goes to "large" alone, and "medium" is still expected to have about nothing.
- The transcripts are still compared exactly. One figure above is mislabelled: 0.89 is the hog's share in the last case of `slots/starving`, not the urgent job's. The loss is the cost that H1 records.
