# Finished work survives a restart

**Conclusion.** Each node appends its files' labels to a log, and two nodes at each site save each job's feeds and layouts. Nothing of that is
synced, and nothing that is found is trusted. When the largest site restarts at 85% of a job, the job now sends 1.04 times its undisturbed bytes, and
when the whole cluster does, 1.10 times. The target was 1.15, and at `36a4672` it was 1.7 to 1.9. A node's death costs at most about its own tasks.

**Problem.** Labels were only in memory, so a node that started again deleted its scratch. Layouts were only in the memory of drivers and leads.

## What makes a found file count

| Question | Answer |
|---|---|
| Is it whole? | It is hashed before anything that was read from it counts. A note has its own checksum, and a log is cut at its first bad record |
| Does it have the right rows? | Its label is a fact about a hash, and stays true. It names the attempt, the feed or layout, and the run, and a feed names the pin. The lead checks those as it does for any file, so an old disk is like a node that was paused |
| Is it output? | Only after `Confirm` has read it and synced it and its name again. Found scratch is never taken for synced |
| What if a label outlives its file, or the reverse? | A label without a file of its size holds nothing, and a file without a label is deleted. A map's label is kept, since it says what the share's run was |

Since any of these may be lost at no cost but work, none needs a sync. Syncing each file, or writing labels to the ledger, was not built.

## Measured

On real processes: `bench/restart.py 1 2 3 --restarts driver cluster --scale 0.15 --speed 0.1 --most-nodes 3` at `419b456`. That is `common-keys` with
at most three nodes a site, on four cores of a busy machine. The nodes are killed when 84 to 88% of the bytes have crossed, and start two seconds later. The judge checked every row.

| Seed | Undisturbed | The largest site, which drives the job | The whole cluster |
|---|---|---|---|
| 1 | 188 MB, 39 s | 1.04 times, 44 s | 1.10 times, 49 s |
| 2 | 187 MB, 36 s | 1.04 times, 40 s | 1.11 times, 45 s |
| 3 | 183 MB, 53 s | 1.02 times, 59 s | 1.09 times, 61 s |

The cluster's excess is 17 to 20 MB. It was 16 and 24 MB at scale 0.25 (`8429a87`), so most of it seems not to grow with the job; it was not broken down.
The first version of the script killed at 85% of the *time*, by when up to all of the bytes had crossed, which flatters. It now goes by bytes.

In the simulator, over twenty small clusters (`TestARestartNearAJobsEndCostsLittle`), as times the undisturbed bytes:

| Design | A site | The cluster | With a node at each site 4 s late | And with reruns that differ |
|---|---|---|---|---|
| `8429a87` | 1.01 | 1.07 | 1.23 | 1.25 |
| **Routes wait for every live site's holdings** (`79bc87d`) | 1.01 | 1.03 | 1.02 | 1.03 |
| That, but a lead does not wait for its absent nodes | 1.01 | 1.03 | 1.20 | 1.59 |
| That, but no layout is saved | 1.01 | 1.05 | 1.10 | 1.06 |

The last two rows were one-line changes, and were not committed. The last makes saved layouts look needless, because a simulated driver mostly cuts the same
groups again from the same samples. A real one does not: without them, seed 1's cluster restart cost **1.90** times, in place of 1.10.

**A wrong guess.** The 1.23 looked like a driver that waited too briefly for memos, but waiting 35 s in place of 3 changed nothing. The driver had its layout. It
took a site that had not yet reported for one that held nothing, and sent it all its parts again.

## One node's death

Before the new shuffle, a second round of cuts discarded inputs on other nodes, and one death reran 600 maps. Now a map's file stays while its stage needs it.
`TestANodesDeathCostsAboutItsOwnTasks -seeds 6000` simulates 600 maps on 60 nodes, and kills one for good at 30, 60 or 85% of the job. In about half of the draws it is a site's
first node, which leads, or its second. The 36 deaths cost 230 more maps and 35 more reduces, and no more combines; the dead nodes had done 365 maps, 69 reduces and 57 combines.
On real processes (`--restarts node --at 0.15`, seed 1, one run), the death of one of the largest site's three nodes cost 4 more maps than the job's 21, and 1.03 times the bytes.

## What a review found in the first version

| Finding | Fix |
|---|---|
| **A wrong answer.** A ledger that is restored from a backup pins a waiting job a second time, under the same attempt. Its driver adopted the saved feed of the forgotten pin, and the output lacked a site's rows. Comparing the tables' versions would not do, since those of outputs, and those after two restores, can repeat | Each pin has a random id, which is in every feed's name (`e811776`, `TestWorkForAForgottenPinDoesNotCount`) |
| After a restart every combine asks for the same files, and each request hashed them anew | One hashes, and the rest wait (`d5301b1`) |
| A lead answered a new driver from the disks of the nodes that were back when it was asked | It looks when it answers (`789b583`) |
| Two tests killed a node to force a rerun, which a kill no longer does | They delete its notes too (`bc5f0f5`) |
| A hang, found by these seeds but older: a stage without input never left a reducer that went dark | `552a028` |

## Tests, and the bugs that were planted to try them

The simulator's seeds from 5,000,000,000 restart sites and the cluster unevenly, and bring back old disks. A power cut there loses or tears files, labels and memos independently.
24,000 of them were played, an eighth with a random router: 27,000 restarts of the cluster, 27,000 rewound sites and 82,000 torn files, with no broken rule and no wrong answer.
Two of the first 12,000 did not end in time. One was the hang above. The other, 5000004509, failed until [B14](bugs/B14.md) was fixed: an 89 MB broadcast is crossing a link of 360 kB/s at the limit,
and given longer the run ends right 16 s later. The limit was left as it is. The second 12,000 were played after the fix, and passed.

| Planted bug | Caught by |
|---|---|
| A found piece is relabelled for the present run, or layout | `TestReusingStaleFilesIsCaught`, in the simulator |
| A layout accepts any run | Those seeds, and on real processes `TestPiecesOfAnotherRunThatAreFoundAfterARestartDoNotCount`. The lead's own check failed the job first |
| A found file is not compared with its hash | `TestFinishedWorkSurvivesARestart`, whose job then does not end, because receivers refuse the torn files |
| Nothing is found | The same test: 1.08 of the job's bytes crossed after the restart, in place of 0.38 |
| Found scratch is taken for synced | `TestANotedFileIsFoundAgainButNotTrusted` |
| A lead confirms from its catalog, and counts scratch | Those seeds, but only by the files that it left behind. A part is synced before its label is written, so a found one is seldom unsynced |
| A memo is never deleted | Those seeds |
| A death discards the site's scratch | `TestANodesDeathCostsAboutItsOwnTasks` |

**Not tried.** Power cuts were imitated by tearing files (`cluster.Node.Tear`); no machine lost power. No restart was measured at size, where hashing the found
files on first use will take a node seconds to minutes. A release that forms batches differently must raise `mesh.WireVersion`, and no test enforces that.
