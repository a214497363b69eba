# Report of the tester of the operator's tools

This covers drains, removals, lost disks, power cuts and certificates at a81cffc7, on real processes on loopback.

## Finds

Each script has a control, passes ruff, and showed its bug in at least two runs of two.

| Id | Kind | What goes wrong |
|---|---|---|
| M2840 | wrong answer | A Spark rerun of an inherited day counts twice at the heir. |
| M2841 | lost data | `--replace` of the retired site's folder takes out the heir's own rows. |
| M2842 | wrong answer | The forced removal of a declared site hides its failed loads. |
| M2843 | other promise | A forced removal makes stale outputs pass for current. |
| M2844 | wrong answer | A failed load's record can lie in one rack only. |
| M2845 | other promise | A removed node with an expired certificate never exits. |
| M2846 | other promise | The doctor fails falsely while outputs are being dropped. |
| M2847 | wrong answer | A site whose machines boot over 30 s apart hides a failed load. |

The scripts of M2844 and M2847 take about 100 s on three busy cores. They kill processes and do not discard unsynced writes, which those bugs do not need.
M2845 moves the clock with the project's `with_clock`. M2846 depends on timing, so its script asks up to 50 times.

## Runs of faults under load

Each node had an ext4 file system of its own, which a power cut shut down without a flush. Cuts of a node, a site or all sites came during drains, undone drains and removals.
Nodes and sites also joined, lost their disks and (nodes only) were removed by force. Clients ran loads, a recurring job with slices, downloads, and `INSERT`, `INSERT OVERWRITE`, `UPDATE`, `DELETE` and `MERGE`. Every answer was compared with a model.

| Seed | Cuts | Drains and undos | Removals | Forced | Wiped disks | Loads | Statements | Recurring jobs | Downloads | Wrong answers |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 9 | 6 | 4 | 4 | 1 | 217 | 391 | 159 | 434 | 0 |
| 2 | 27 | 14 | 14 | 4 | 1 | 166 | 276 | 107 | 326 | 0 |
| 3 | 16 | 12 | 8 | 5 | 2 | 146 | 263 | 109 | 282 | 0 |

These things failed in those runs:

- In seed 1 the doctor did not pass for eight minutes. The harness had left a removed address in a profile, and M2846 showed as well.
- In seed 2 one `braid sql` did not return in 120 s. By the logs, its profile's site was retired while it waited. See the first lead below. The doctor also once needed just over 60 s to pass.
- `braid drain NODE` was twice refused straight after the site's other node had restarted, and `braid remove NODE` once while its lead was still listing files. Repeats passed.
- In seed 3 the doctor once failed for over 60 s, with the message of M2846.
- A few commands found no profile while the harness was rewriting it.

## What held, in one trial each

- A cluster whose certificates had all expired came back 7 s after its signer started. It finished a removal, and still worked when the clocks were set back.
- An heir skipped inherited files, and remembered those that had been replaced or reverted. It refused corrections that kept most rows, and a compaction of a table of one column.
- Loads without rows moved. Retention still failed or warned jobs for the retired site's skipped days. A drain neither made outputs stale nor cleared that.
- A drop of inherited rows gave a warning. On undeclared tables, six kinds of failed load left a warning after a forced removal.
- A lost load was healed during a drain. Another was healed after both of the cluster's other original sites had been replaced.
- A killed load held a drain until `braid forgo`.
- A region kept its values through drains, and refused an heir outside it. With one of its sites left, a job with a restricted output failed with the reason.
- A node whose data folder was emptied while it ran confirmed no load, and the doctor named the loss.
- Eight commands with mistyped names or impossible heirs were refused.

## Seen, and not filed

- Once it has found its job, `Client.Wait` ignores `--patience`. That is deliberate in the code, but the flag's help does not say so, and a command whose site is retired then never ends.
- A table without partitions that one site replaced each night doubles on the heir's first `--replace`, if the file has a new name and all its rows have changed. The documents say that `--replace` leaves inherited rows.
- A drain of a site with a lost load says only that rows "are still to be moved", and does not name the loss or the remedy.
- After a whole day is dropped and the remaining sites reload it, nothing tells of the retired site's rows. M505's entry has that already.

## Leads that there was no time for

- Power cuts of a client during `braid get` or a resumed load.
- Drains over slow or cut links, to an heir with a full disk, or with private nodes.
- Programs' files during a site's removal.
- A plain removal of a drained site that is cut off and keeps a loader's notice. By reading, `checkNoNotices` lets that pass.
- Two machines that run with one node's certificate.
