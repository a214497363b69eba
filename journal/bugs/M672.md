# M672: An heir is awaited for the days whose rows it holds

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. A site owes every date from its first on, and inherited rows do not count as its own. Three things gave an heir a first date before the inherited ones, so that every job waited:
the expired files in the retired site's folder, when that was loaded at the heir; the documented correction of an inherited day; and, after a policy was lengthened, an expired day that came back from that folder.

## The fix

Inherited rows cannot simply count for the heir: it may have rows of its own for those dates, and be late with them. So only those three things have ceased to begin a debt (`ledger/inherited.go`).

- Expired files do not begin an heir's history if it also offers the table's oldest date, and holds that for another site.
- A load records which of its partitions are corrections (`Load.Corrects`). The heir then owes no inherited date between its first correction and the first date that it has of its own. From that one on it owes all, as before.

## What it cost

A load's record has two more optional fields, and the format is still 4. A table in which an earlier release has begun an heir's history goes on waiting, until those dates are sealed there as the job's message says.

## The test

Three tests in `internal/ledger/inherited_test.go` failed without the fix. Each has a case in which the heir must still owe the dates. In the tester's script both jobs then finished. Its count was 4 or 5, rightly, by whether one day or two had expired before the policy was lengthened.

## Attempts to break it

Someone who did not write it tried it on real processes, and found two short answers that `c0ecb245` did not give. A correction ended the wait for a declared heir's first load (M850). And one with `--replace`, on the heir's own first day, ended the wait for its later days (M851).
The heir was still awaited after a correction with `--append`, after a drop at all sites, for a new day after a correction, and when its own folder had expired files and the oldest date.
