# Reproductions that raced a sleep, or took a timeout for an answer

The testers' scripts P to Z came into `check/bugs` in commit 7a2d5d53. These changes followed.

| Script | It did | It does |
|---|---|---|
| `plain.py`, and its copies in H, I and K | Freed a port before its node bound it | Keeps the port bound, without listening, until the script ends |
| `run` | Took any exit with 1 for the bug | Also demands the script's own line `BUG:` |
| Y1, Y2, Y7, Y12, Y13, Y26, Y30 to Y34, W9, W10, W13, M884, M930 | Took a query that had not ended in 5 to 20 s for one that waits | `answer_or_wait` polls until the job has ended, or says which input it lacks |
| M224 | Took any failure of the submission for a refusal | Demands the refusal's text |
| G18 | Allowed 10 s of wall clock | Allows 10 s of CPU time of the node and its children, and fails if no answer comes in two minutes |
| M892 | Had a watchdog that slept 0.3 s, and hoped to be late | The watchdog waits until its victim has ended |
| H7 | Stopped the old node before the copying ended, with luck | Stops it after the new one has joined, and before that starts |
| A4, C5 | Had to finish their work within a kill of 20 or 25 s | Start and stop their nodes themselves. C5 plays at site c, so that the signer stays up |
| M40, M41 | Aimed the fault by a sleep | Wait until the ledger knows of the load, and until strace has attached |
| T6, V3, V8, Z12 | Slept until a record should be forgotten | Wait until two later records have been |
| T2, V9, Z7, P1 | Slept before a fault or a control | Wait for its sign. P1 still needs both statements to begin within 30 s, where it had 8 |
| P5, Q3, V5, W6, Z16 | Had short limits on steps that they do not judge | Have longer ones |
| T5 | Broke, since a job no longer runs while a site of its input is dark | Stops both sites while the job runs. It shows the bug again |
| Y19 | Broke, since the first load is now refused | Accepts that either load is refused by the column's name |
| Y23 | Came out right, since a new table's months are now integers | Makes them text, as old tables have them. It shows the bug again |

S2, S3, S4, T2, W4, W5, Z5, Z7 and Z17 depend on timing or on the garbage collector, so they are marked as races while they are open.

Two are left as they were. D8 aims its cut by a sleep, so it can miss, but cannot fail by that. C18 needs one small table to be made within a kill of 20 s; the lab has no event that ends a fault.

The tests of a newer disk format now take 10 for it, since this release writes 9.

## The check

A second reader (a model) read each script beside its original. Four changes had made them weaker, and are repaired:

- **`answer_or_wait` stopped at a job's first word of waiting.** One that waited for a moment and then finished short would have passed, where the old scripts watched it for 5 to 20 s.
  It must now still wait after 10 s, and in M930 after 20. A slow machine cannot fail that.
- **Q3 had 240 s for the very query that it judges.** That has 60 s again, and only the control has more.
- **T5 had 100 s for the deadline that it judges.** That has 60 s again, likewise.
- **Y19 accepted a refusal, and looked no further.** It now follows the refusal's remedy, and demands all three rows. It shows its bug at 571efa79.

The rest are as strict. G18 now lets a client wait for up to two minutes if the node is idle meanwhile; its promise is one of CPU time. Y23 no longer plays a new table.

After the repairs, M884, M930, M2305 and Y19 were right on today's build. Q3, T5, W9, W13, Y1, Y33, Y34, M2350, M2351, M2353 to M2356 and M2358 showed their bugs, as they should. The others were only read.
