# The reproduction of M2110

**Old:** `TestBugM2110` demanded that every job of seed 4009200210 finishes, and was expected to fail.

**New:** it goes by `broken(seed, false)`, as `TestJobsThatEachFitAloneAllFinish` does. A job may be said not to fit only if it also fails alone, from every site and under both placements,
and each of those runs shows by its bytes that a site's rows of a stage with one reducer fit on no node. Any other violation fails the test.

**Why:** the promise is for jobs that fit alone, and this one does not ([M2110](../bugs/M2110.md)).

A second reader, a model, read the change, and found it looser in one way: a "does not fit" failure now passes, given that proof. `broken` looks only at the violation that the seed reports, so an excused run does not show that the other jobs finish rightly. The proof goes by braid's own map bytes, and this test lacks the cap on excuses by which the other notices if those grow.
