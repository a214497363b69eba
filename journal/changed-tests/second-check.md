# Further changes to the recorded check

No limit or seed was changed, and no old seed's workload.

| What | Why it was wrong | Why it is as strict |
|---|---|---|
| `outdated_outputs_say_so` lets a repeated request be told that its table has been "dropped or changed", if that table is made in SQL and was replaced | Promise 16 demands the refusal, and both wordings are true of such a table. Braid looks for a replacement first and for any other change next, so one that falls between the two looks gets the wider words (seed 8020). For loaded tables the judge always took both | The words are allowed on exactly the condition on which "replaced" was, `may_be_remade`. So no refusal passes that failed before in the other words. Two tests demand a violation for the wider words: if the table never changed, and if the job had read its newest version |
| Under `--with sick`, the check waits until the node itself answers before it makes that node ill | The fault before it ends with a restart. In seed 8020 the node then met a read-only store as it started, and exited with that reason. The check counted a crash, and had tried a dead node where it meant an ill one | The node must answer within the 90 s, which is new. Any exit is still a crash, and the jobs have the same 90 s from the fault's start |
| `removal_loses_no_copy` demands one site, and not two, of a file whose holder the check wiped during that very removal | Nothing was wrong. It goes with the new `--with wipe-during-removal`, which takes out the last guard that the audit doubted | No other run has such a wipe. Every other file still needs two sites, and all need two again after healing |
| `--with failed-loads` does not count a failed load as owed if the check itself had already sealed that day at that site | In seed 9100 a draining site refused a lot, and the check sealed the day there with `--despite-failure`. It then spoilt a second lot of that day and expected jobs to wait. A seal says that the site has no more of the day (promise 18), and docs/sql.md said at 99beb76 that a failure in a sealed partition holds no job | The judge is unchanged. Only an acknowledged seal of that very day at that site counts, and the check makes one only after a refusal for a drain |
| `no_file_counts_twice` lets a copy of loaded files heal their load, if reads were failing at that site | In seed 9104 the site's only node could read none of its files, and the copy healed the load, adding no row. Promise 17c demands that, and docs/reloading.md said at 99beb76 that it "does no harm if the nodes were only down". The judge was older than that fault | The reply must say that it healed, and must add no row. Reads must have failed at that site during the call or in the 15 s before. `right_answers` still counts every row of the jobs that follow |
| A load that is refused with "disk is full" is recorded as "no room" and repeated, and the new `one_full_disk_stops_no_load` judges it | The judge allowed no such refusal. At a site of two nodes it is right, since the rows would lie on one disk for as long as the other is full (promise 23). At a larger site it was a bug, [M102](../bugs/M102.md) | It passes only at a site of two nodes, while the check is filling one of their disks. The load must then succeed within the same patience |
| `failures_have_cause` expects a listed refusal under the name of a repeated request that was refused because its table had been dropped or renamed | Braid now records that refusal, as promise 13 says it should | The client must have been given that refusal, and `outdated_outputs_say_so` still demands its cause |

The check also counts a panic of a site's lead as a crash.

`no_site_has_most_votes` was suspected of asking too much in seed 6002, and is unchanged: it had found a false listing, M100.

## An independent reading

Someone who wrote none of these changes read the seven rows above against the diff. Each allowance is tied to the recorded event that justifies it, and none can hide a wrong row, since `right_answers` is unchanged.
Two are real narrowings, and are accepted for the reasons given. After the check's own seal of a day, a spoilt lot of that day is not probed at all, so that run also skips the demand that a job on a whole day runs.
A load at a site of two nodes may be refused while one disk is full, which is a cost in availability that [M102](../bugs/M102.md) records. The reader did not play these cases again.

## Later changes, which that reading does not cover

| What | Why it was wrong | Why it is as strict |
|---|---|---|
| `--with read-errors` kills `strace` if it has not ended 3 s after it was told to | In seed 9200 it deadlocked while it let go of a task that was in `exec`. It then held a node's threads stopped, and the check waited for it without a limit | The reads fail for as long as before, and the proof and the judge are unchanged |
| `failed_loads_hold_jobs` expects a new lot to be refused if the check has sealed its day at that site | In seed 9207 a draining site refused a lot, so the check sealed the day there. The drain was undone, the check offered another lot of that day, and braid refused it, as promise 18 demands. The judge allowed a refusal only during a drain | The seal must have been acknowledged, for that site and day, before the lot's first try, and the error must name it. The judge now also fails a run in which such a lot is accepted, which it did not before |

## An independent reading of the `strace` row and the sealed day's row

Both stand. The reader made neither change, read both against their commits, and ran the judge's own tests, but did not play seeds 9200 or 9207.

- The tracer is told to end at the same moment as before, and is killed only if it has not. The judge is not touched. A killed tracer can at most leave its last lines unwritten, which lowers the count of failed reads in the proof.
- A refusal is excused only after an acknowledged seal of that day at that site, and only if it names the seal. Promise 18 demands that refusal. Every other refusal is judged as before, and the demand that a late lot is not accepted is new.
