# The reproductions of X1, Z1, T4 and Z9

Their faults and their verdicts are the testers'. Their waits have changed, and what they share is in `check/bugs/restoring.py`.

| Old | New |
|---|---|
| X1 and Z1 slept 8 s for the sweeps, after waiting up to 30 s for the drop | They demand the drop, and then wait until an output that was dropped later has been deleted |
| T4 and Z9 slept 2 s for the second site | They change the policy last, which is answered only once that site has every write |
| They paused the member for 25 or 30 s | They pause it until the first site has dropped the output, and for 20 s more |
| T4 gave `braid sql` 8 s, and Z9 gave its two commands 2 s each | They submit without waiting for the job. Z9 repeats the drop until the first site shows it |
| A query that ran out of time counted as the bug, and `get` had 3 or 20 s of patience | It breaks the reproduction, and `get` has 30 or 60 s |

All four still show their bugs on the build before the fix.

## The check

A second reader (a model) read the four scripts beside their originals, and found them as strict: the verdicts are the same, and none accepts a refusal. It saw all four show their bugs at 0e9a68e2, and did not run them on today's build.
