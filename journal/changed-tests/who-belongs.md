# Tests that changed with the rules of membership

| Test | Before | Now |
|---|---|---|
| `TestAnAnnouncementNeitherHoldsNorOutlivesASitesRemoval` | A site with an open announcement could be removed, which released its jobs in silence ([X4](../bugs/X4.md)) | It is `TestAnAnnouncementHoldsNoDrainAndDoesNotOutliveASitesRemoval`. The removal is refused until the load is forgone. The other assertions are the same |
| The recorded check's operator (`check/upkeep.py`) | Its removal of a site released the site's failed loads | It runs the `braid forgo` that a refusal names, and tries again. `failed_loads_hold_jobs` excuses that site's loads of that table from then, as it did from the removal |
| `cluster.direct`, `FuzzDoors` and `late_copy_test.go` | Called the generated client bare | They add `api.WithVersion` |
| `check/bugs/X3_*.py`, `M2245_*.py` | Built an earlier release, and accepted any failure | They use a copy of the binary that names no version, and demand a refusal by name. X3 also demands that the job is held, and then has all rows |
| `check/bugs/X4_*.py` | Accepted a refusal, a wait or a warning | It demands all rows after the refusal's remedy, and a warning after `--force` |
| `check/bugs/X5_*.py` | Slept for 25 s | It waits for the removed nodes to exit, and demands code 3 |
| `check/bugs/X7_*.py` | Accepted any warning, and so passed without a fix once jobs warned of being stale | It demands all rows, and that the doctor names the site |
| `check/bugs/X6_*.py`, `X9_*.py`, `X10_*.py`, `Z18_*.py` | Slept, and had short limits | They wait for exits, for `peers.json` or for the doctor. Limits on steps that must succeed are longer. X10 also runs the doctor's remedy |

## The check

A second reader (a model) read each change. They are as strict or stricter, after one repair: **the check excused too much.** One `forgo` excused every failed load of that site, also one that began later, and also if it was refused.
It now excuses only loads that it may have reached. The judge's own tests of lots and failures pass, and the recorded check was not run.

X4 and X7 show their bugs at 0e9a68e2. The refusals lose nothing, since X3 and X4 demand every row after the remedy. A patched copy of the binary is no real earlier release,
so X3 was also run with the loader of 99beb76, and M2245 with the client of 571efa79. Both were right. The testers' originals of X6, X9 and Z18 are right with their short limits.
The ledger's test passes. X5, X10 and the other Go tests were only read.

X7 also repeats its forced removal until that is accepted, where it slept 6 s first. It does not judge that step. Z18 still needs its restore to fit in a kill of 40 s.
