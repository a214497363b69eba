# M5501: A dark site of three nodes that loses one disk takes its log for lost, and holds its jobs until an operator acts.

Kind: other promise
Status: fixed

## Who found it

The tester who checked a record of clients' requests, at a97ca6ca.

## How it showed

Other promise. Several faults: a site is cut off, one of its nodes is down for over 5 s, and a second comes back with an empty disk. docs/ledger.md has jobs wait only "if most of those voters lose their disks". Promises 31, 96 and 98.

The third node runs throughout, and has every write. When the site is in reach again, jobs on its table wait with "the site has lost its record of its newest loads with its disks".
The operator is told to load the recent files again and run `braid forgo`, though one disk of three was lost. The job should run by itself, as it does after the same faults without the cut. It repeated 2 times in 2.

## The cause

The cause (read in the code, and borne out by the control): the log takes away the silent node's vote, and so has two voters. It cannot record that in the ledger, which is out of reach.
After the loss, `checkWhole` in internal/ledger/voter/replay.go finds that the ledger's record has other voters. `buildNext` in succession.go then begins a new epoch with `MayLack`.

## The fix

The log's leader now notes the voters in the log itself when they become two, so the survivor needs no record in the ledger ([the design](../site-log.md#proving-a-survivor-whole)).

It costs two writes to the log for each change of its voters.

## The test

`TestOneOfTwoGoesOnAloneThoughTheLedgerNeverHeardOfTheThirdsRemoval` in internal/ledger/voter, and `check/bugs/M5501_one_lost_disk_of_three_at_a_dark_site_holds_its_jobs.py`.
