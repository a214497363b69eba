# M720: A job that starts again finishes without a failed load whose bytes came in a load that it leaves out

Kind: wrong answer
Status: fixed

## How it showed, and its cause

It was suspected from the code after the fix of [M325](M325.md), and the engineer who followed that lead confirmed it in one process. A job starts again for a load that failed at a cut-off site. Another site replaces rows that the job had pinned, with files among which are the failed load's bytes.
That makes the failure good, since the table has those rows now. But the job leaves the replacement out, and so finished without them. It was the same if the repeat was refused or skipped as a copy of such a file, if those rows came first and were then replaced, and if the site attached the folder instead.

## The fix

The table records, for each site, the last version in which a load elsewhere brought bytes that the site owed or offered (`ledger/borrowed.go`). If that site was late, the job treats every load up to that version as the late one: it adds it if it can, and fails with the reason if it cannot.
It also fails if a late load gave way to one that it leaves out, or if a late site has attached a folder to the table since the pin.

## What it cost

Those jobs need `braid retry`, also where the load that is left out only came before the one with the bytes. It takes a job that has both started again and lost pinned rows.
A table's head has the new field `Borrowed`; the disk format is still 4. A load that is refused or skipped as a copy of a newer file than before costs one more write to the ledger. No speed was measured.

## The test

`TestAJobThatStartsAgainFailsIfTheOwedFilesAreInALoadThatItLeavesOut` in `internal/ledger`. Each of its seven cases that must fail the job was seen to go wrong without its part of the fix. On three real sites, with the fix, a job failed with the reason when another site's replacement had the owed file, and gave its pinned rows plus the late load's when it had not.

## Attempts to break it

Another tester read the fix, and tried on three real sites to make it fail a sound job. While a restarted job waited, another site replaced pinned rows, and the late site passed over a moved file with `--skip-loaded`.
The job still gave its pinned rows plus the late load's. The cases that must fail a job were not played again.

## Since then

[Provisional pins](../provisional-pins.md) replaced this fix. [Its tests changed](../changed-tests/provisional-pins.md) with it.
