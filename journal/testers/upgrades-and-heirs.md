# Upgrades, restores and heirs at 98f67953

All clusters were real processes on loopback. Each case ran once unless a count is given. No run had faults under load.

## Upgrades

Three sites were written by 571efa79, and three by a81cffc7. They had loaded tables, retention, a SQL table, a view, an output and users. Those of a81cffc7 also had `INSERT`, `UPDATE`, `DELETE` and a `REVOKE`.
For both, the folders opened whole, and so did the old release's backup once every copy of the ledger was deleted. Counts, checksums and a download stayed the same, and the doctor passed.
That also held after repeats of the loads, a site's drain and removal, and the heir's load of its folders. Attached tables were not covered.

## What else held

- A restore brought back a residency rule that had been ended, for the table and its copy. It forgot a later rule, which held once it was declared again.
- After a restore from before a drain, the removal was refused until the heir was named again. The sum was right.
- After a restore from before a removal, jobs waited and the doctor failed. Its remedy, a forced removal, worked and made the output stale.
- Jobs on a declared table went on once a site that owed a seal was retired.

## Seen, without a script

- A load that has "nothing to load" makes a repeated request warn that its table "has changed since", though `braid jobs --stale` lists nothing. A repeat before that load does not warn. It showed in five runs of five.
- With a column `ts TIMESTAMP` beside the partition `day`, five spellings of `ts >= two days ago` all warn of expired rows that they exclude. A filter on a number does not. One spelling was tried at a81cffc7, which warns too.
- After a restore from before a site's removal, `braid loads --lost` printed nothing in 40 s.
- If an heir loads a retired site's expired days again, jobs wait for the heir's own rows of the inherited days after them. The message names a seal.

## Leads that there was no time for

- By reading, `Outbox.spread` makes up a notice's third copy, but sends no pointers.
- Certificates were only read. Old disks, cut links and the doctor's other remedies were not tried.

## Finds

- M3140: One node with a new disk hides a failed load that two absent nodes still keep, and jobs finish without its rows.
- Not filed, since its script has not shown it: An heir takes the retired site's expired files for unread, so jobs warn of expired rows that their filters exclude.
- M3142: Once a loader's folder has moved, a day that is compacted there counts twice.
