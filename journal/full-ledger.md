# A full ledger

**Conclusion.** Etcd's quota is off. Braid has its own, in the policy, which refuses only new jobs, loads and attachments. While the ledger is
nearly full, one site compacts it every ten seconds, and each member defragments its own file when most of that is free.

## The problem

With etcd's quota lowered to 48 MiB, a full ledger refused even `braid drop`. Neither a restart nor a restore helped, and the doctor exited with 0.
Etcd's source shows why. Its alarm refuses every transaction that holds a put, and braid's cancel and drop each put a record that says what is dead
(rule 6). The alarm is also stored with the records, so a backup carries it.

## The options

These were weighed by reading; only the last was built.

| Option | Why not, or why |
|---|---|
| Keep etcd's quota, and refuse new work some way below it | Work that was accepted can still cross the gap: one site's load at full size is a commit of up to 197 MB. The ledger is then stuck as before, only more rarely. |
| Make cancel and drop plain deletions, which the alarm allows | It breaks rule 6, under which a missing record never means that its files may go. |
| Hold a large record in reserve, and delete it when the alarm comes | It works, but takes a compaction, a defragmentation of every member and a disarming, in order, while all writes fail. A dark member would raise the alarm again on its return. |
| **Turn etcd's quota off, and check braid's own before new work** | No state exists in which a cancel is refused. The ledger can pass the quota only by what accepted work still writes. |

The quota counts the bytes in use, where etcd's counts the file. So accepting work again does not wait for any member to defragment, and that
can be left to each member alone. The check costs a submission two reads from its own site's member, and no wide-area round trip.

## What went wrong on the way

- Etcd's own compaction keeps the last 5,000 revisions. A ledger that refuses new work never gets that many more, so what was dropped stayed for ever.
- **A wrong guess:** that compacting would be enough. The first version compacted, and the test then saw 23 MiB in use for five minutes with
  next to nothing stored. The database counts freed pages as free only some commits later, and an idle ledger makes none. The site that compacts
  now also writes one small record each round.

`TestAFullLedgerRefusesOnlyNewWorkAndRecovers` fills a real cluster's ledger, and follows the doctor's advice until a job runs and every member's file has shrunk.

## Not measured

How long a member stalls while it defragments gigabytes. The members take turns on the assumption of 20 MB a second.
