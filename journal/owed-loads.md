# A load is owed from the moment that it begins

What makes a failure good has since been replaced: see [debts](debts.md).

A failed load used to hold jobs only if its loader managed to report the failure. It did not when the search for files failed, when the site
was cut off or draining, when the ledger was full, when the report was too large, or when the refusal came from one of four places that forgot to
note it (bugs F3, F4, A1, A2, B3 and G7). Each had been mended by itself before, and each time there were more. So the default is turned round.

## The design

`braid load` first records an *announcement*, an open load without rows, for the partitions that its arguments name, or for all. If nothing more is
heard, that becomes a failure. Everything later only narrows it:

| When | What is owed |
|---|---|
| Before the search | The partitions of the arguments. A plain folder stands for every partition. |
| After the search | Partitions with a file that the site has not loaded from that path, or that has changed since ([M623](bugs/M623.md)), or with a path that failed. |
| Once the bytes are read | Exactly the files that `BeginLoad` finds new, or refuses although the table lacks them. |
| After success, or a search that finds nothing | Nothing. |

A record that is too large loses columns of its partitions' names, and so holds more jobs. A list of files that is too long becomes a digest, and so is
harder to make good. No bound errs the other way, as the samples of bug F5 did.

A success makes good the failed commands whose search had ended before its own began. The table's versions show that order where they can. Otherwise two times do, which the loader gets from
its site before and after its search, from a Lamport clock that its nodes share ([M319](bugs/M319.md), [M390](bugs/M390.md), [M391](bugs/M391.md)).
The ledger also remembers a site's recent successes, for a notice that a paused node handles only after the repeat ([M328](bugs/M328.md)).

If the ledger does not answer within 3 s, the node syncs the notice on three nodes of its site. They write it to the ledger when they can, in any order and
any number of times. A seal waits for that. A job does not ask before its pin, which would have put a round trip before every job, and have kept a job from
starting while a site is dark. It asks while it runs, and publishes only after the answers. If one brings a load that would have held it, it starts again, and keeps what it had pinned ([M323](bugs/M323.md)).
A notice that comes while the job is still waiting adds its load to those that the job waits for ([M555](bugs/M555.md)).
The job's record says which sites have answered, for a driver that takes over ([M132](bugs/M132.md)).

## What it cost

- **Speed.** A small load takes five writes to the ledger where it took two. Every job on a loaded table asks each site's lead once, which asks its own nodes,
  and reads its tables once or twice more. That runs beside the job, and shows only in one that takes less than about three round trips. Neither was measured.
- **Availability.** Any failed load with new files holds the jobs that may read them, even one with a mistyped path, and its error says so and names `braid forgo`.
  A job that starts while a whole folder is being searched waits for the search. If three nodes of a site have just died, which may have had every copy of
  a notice, jobs publish up to 30 s later.
- **Format and protocol.** A failure's record and an announcement have new fields, and a node's data has the folder `outbox`. `AnnounceLoad` has stages and has taken the place of `SettleLoad`.
  Each command leaves a proof of its end in the ledger, of about 100 bytes.

## What cannot be known

- A loader that reaches no node of its own site, or is killed before it has announced its command ([M590](bugs/M590.md)), leaves no sign. In the first case its error says so. So does that of a loader which reaches only a node that is cut off from its own site ([M620](bugs/M620.md)).
- A notice is lost if all three nodes that kept it lose their disks, and is late if they stay down for over 30 s while the rest of the site serves. One that fewer nodes could take is late whenever those are down, until the node that took it has copied it to others ([M710](bugs/M710.md)).
- A job does not wait for a dark site that has never loaded the table and is not declared for it. Seen from outside, such a site is the same whether or not a first load has failed there,
  and to wait would let any dark site stop every job. `braid declare --sites` closes this.

## Attempts to break it

An independent reader played failed and refused loads on real processes, at a site of three nodes with its links cut too. These held: a table's very first load, a wrong `--type` with new files, and a
loader with one second of patience. No job waited after an empty file, a copy of a loaded file, a load at the wrong site or with other options, a successful repeat, or a drop of the table.
These did not hold, and are mended. Each has a test that was seen to fail.

| What went wrong | Now | Test |
|---|---|---|
| A patient loader at a cut-off site committed just after the links returned, before its notices arrived. A job that had been submitted meanwhile found nothing open, and gave 2 rows of 3. A site whose clock was ahead could hide a failure likewise. | The table's head says when each site's last delayed notice came. A job that was pinned before that judges all that the site has failed, opened or committed since. No clocks are compared. | `TestALoadThatOvertakesItsDelayedNoticeIsStillOverlookedByAnEarlierPin` |
| A declared site's first load failed in the dark, in a table that is irregular or has no dates. | The job waits for that site, and for any that has said that it keeps a notice. The wait ends at the deadline or after six hours, and lets other jobs pass. | `TestAJobWaitsForADeclaredSiteWhoseFirstLoadFailedInTheDark` |
| A command that named over 32 good files of a folder took over the failure of the whole folder, by failing or by being refused. | Only a command of one path stands for that folder. | "the good files of many, after a failure of their own" |
| A corrected file with an old modification time was taken as loaded. | The inode's time of change decides. | "a correction that has kept its time" |

The cost is one more write for each delayed notice, a field in the table's head, and jobs that start again for a load which began after them while its site was dark. After a `chmod`
of old files, a load that fails in its search holds their partitions too.

Package `outbox` now has tests of its own, on a site of four nodes. Each of them, each test in `ledger/announce_test.go` and that of bug A2 was seen to fail with a line of its rule taken out.
A failure that was noted by a clock which was ahead could be made good by no repeat. The table's versions now show the order too
(`TestARepeatMakesGoodAFailureThatAClockHadPutInTheFuture`, seen to fail). They also order two commands that overlap ([M134](bugs/M134.md)).
