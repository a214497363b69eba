# M5601: Once a busy site falls behind, jobs on its table use up the lead, and the backlog does not drain.

Kind: crash or hang
Status: fixed

## Who found it

The tester of a large site, at a97ca6ca.

## How it showed

Crash or hang. One ordinary fault: the loss of the lead, a cut of seven minutes, or five minutes of overload. docs/guarantees.md says "the cluster works on without any one of them, and needs no operator", and that a fault may delay a job. Here the delay outlasts the fault.
docs/sizing.md allows "2 GiB for leading the site". The known limit, that one lead sets the pace of the night, does not say that it fails to recover.

The lead merged 80 loads a second while all was well, and 10 to 30 once it was behind. Later it came back to about the rate at which loads arrived, and no further. Jobs on the table then took minutes, with the false reason "the log of site a did not answer; most of its voters must be up". The log was confirming 80 loads a second meanwhile.
After the lead's loss, the backlog stood at 20,000 loads for as long as jobs went on, also with the first lead back. It nearly drained in two minutes once no more jobs were submitted, and came back as soon as they were.
`braid doctor` called it "ok" with 21,677 loads waiting. The lead grew from 0.6 GB to 5.7 GB, and after the overload to 6.5 of the machine's 8. It showed after three of three such faults, in one run.

The script shows the first cause on one node. With 1,500 open loads, twelve jobs that only wait take the node from 0.1 core to between 0.9 and 1.7, and another shipper's load from 0.3 s to between 2.6 and 5.7. It repeated 3 times in 3. The script does not show the other causes, or the failure to recover.

## The cause

Several costs grow with the backlog, and are paid at the lead for each job.

1. `noteOpenLoads` (`internal/run/driver/late_loads.go`) compares every awaited load with every open one, and searches all the table's loads for each. `cutting.run` repeats that at each change of the log. A slower lead has more open loads and a longer tail. With an index by id and by files, in a trial build, the script passed: 0.45 cores, and 0.2 s for a load.
2. `FindTwins` (`internal/ledger/tabledb/afterwards.go`) notes its progress only at its end, and calls do not share it. So after a cut each waiting job decodes all 37,000 loads' lists by itself.
3. A new partition anywhere in the backlog makes `IsDue` true, and `Flush` then publishes the unmerged loads one by one. The site later folded 26,368 records of the first table's 77,000 loads, 128 at a time. Until then each job and each mirror pays for them all. By reading, a seal or a failed load does the same.
4. By reading: `pinnedLoads` gives up after 10 s and `askForCut` after 30 s, and each then begins again from nothing. There were 1,377 failed look-ups. The merges get no precedence over any of this, and a waiting job's pin keeps the tail from being trimmed.

## The fix

1. A waiting job finds loads through indexes, by id and by their files. The tail's index is shared by all jobs, and no look copies the tail (`tabledb/repeats.go`).
2. The search for twins is shared by all jobs, and notes its progress after every 1,024 loads. A node reads each load's list once for the hashes that drivers compare, and sends none if no other site makes a cut.
3. A site with over 1,024 unpublished loads publishes only as far as its lead has merged, whoever asks (`sitelog/backlog.go`). A new lead goes on from the old one's batches. Whether loads are due takes one look at each.
4. A job waits until all but 1,024 of the loads from before its submission are merged, and its status says so. It keeps only its own cut in the log.

`braid doctor` warns of a backlog, and of a site that did not count its loads in time. A read that runs out of time after the log's leader has answered no longer blames the voters.

[The journal](../recovering-from-a-backlog.md) has the options, the measurements and what still grows. They do not yet show that a large site returns to its calm speed.

What it costs: while a site has a backlog, its seals, its debts' summary and its answers to barriers wait for the merges, and so do listings.
A job that has had no cut for five minutes after its site published, as one that waits for a debt, starts again when that wait ends. No stored format has changed.

## The test

`check/bugs/M5601_waiting_jobs_use_up_the_lead_when_many_loads_are_open.py`, and these:

| Cause | Tests |
|---|---|
| 1 | `TestTheWorkOfWaitingForOpenLoadsGrowsNoFasterThanTheirNumber`, `TestAWaitingJobsLookTakesNoMoreMemoryWithALongerTail` |
| 2 | `TestOnlyTheFirstJobOnABacklogReadsItsLists`, `TestSharedProgressMissesNoTwin` |
| 3 | `TestABacklogIsPublishedAsBatchesWhoeverAsks`, `TestANewLeadDoesNotMergeABacklogAgain`, `TestWhetherLoadsAreDueIsFoundWithOneLookAtEach` |
| 4 | `TestAJobLetsItsSiteMergeTheLoadsFromBeforeItAndSaysSo`, `TestAJobKeepsOnlyItsOwnCutInTheLog` |
| The doctor | `TestTheDoctorWarnsOfABacklogAndOfASiteThatDidNotCountItsLoads` |
