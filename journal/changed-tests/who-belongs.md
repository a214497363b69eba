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

Not yet checked.
