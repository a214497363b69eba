# A job's input is final when its sites have answered

[Cuts of the sites' logs](site-ingest.md#how-a-job-comes-to-include-every-confirmed-load) have replaced this.

## The problem

A site that is cut off keeps its loaders' notices on its own disks, so a pin cannot see them. A job was reported as running from its pin, and promised to keep those rows.
When such a notice came, the job had to know on which side of the pin the load had begun. An earlier load must be read, and a later replacement must not be.

No clock can say that. We sampled the sites' clocks, kept a list of delays for each site, and built a table that no version was: the pin, plus the later loads that fitted beside it.
Each patch bred the next: M323, M325, M326, M329, M330, M555, M580, M581 and M720. The fix of M680 gave three forbidden answers (M880, M882, M883), and was undone.
M680 itself failed 4 of 16 runs of the recorded check. M721 and half of M394 stayed open with it.

## The options

| Option | Outcome |
|---|---|
| Order the load and the pin by the sites' times | What we had. It errs towards failing the job, and a wrong clock can still give a wrong answer (M394). |
| Ask the sites before the pin | Not built. It is the simplest, but adds a round trip to every job, and stops all work on new jobs while a site is dark. |
| Pin at once, and tell nobody until the sites have answered | Chosen. The order no longer matters, since the job may take any version until it is reported as running. |

## The rule

The job works ahead on a provisional pin, and is reported as waiting. If a site has delivered any delayed notice of its tables since the submission, the job drops the pin whole and goes back to the gate.
The test compares two revisions of the ledger. A site that has answered is never asked again, so each can cost one restart.

Building it showed four things that the design had not said.

- **A failure on a provisional pin is not final,** since the late load may be the correction of the bad row. Our first thought was to hold the failure back until the answer came.
  But the sites free a job's scratch only when its attempt ends, so a job that had filled the disks would have kept them for hours.
  So after five seconds the pin is dropped, and the job does no work until its next pin is final. A failure after the deadline is final at once.
- **A job that has been reported as running is never provisional again.** Otherwise a second restart could drop the rows that the first had kept.
- **A site with an open load is waited for while it is dark,** even if that load is its first. Its notice may have come between the gate's first look and the pin (M555), and only its answer makes the job look for that.
- **A table that has lost rows stays at its pinned version** when a running job starts again for another table. That is a real version, and has passed the gate. The design would have failed the job.

## The cost

- A job shows as waiting for its first half second, and for as long as a site that was dark at its start stays dark. A job that outlasts that half second makes one more write to the ledger, as it did before.
- A restart throws away work that the old rule sometimes kept: it takes no notice of the partitions or of the load's outcome. A job that waited at the gate for a cut-off site restarts once, about a round trip after its pin.
  So does a retried job if a notice was delayed after its first submission.
- A site that the job did not wait for can still fail it, if it tells late of a table that has lost pinned rows since.

## The upgrade

An open job whose record has `Added`, `Owed` or `Clocks` goes back to the gate with a warning, and keeps nothing. `Added` is still read to say which finished jobs had replaced rows.
`internal/run/driver/testdata/open_jobs.json` has five such records as 571efa79 wrote them.

## An independent test

A model that did not write the change read it for ten minutes, and played ten cases at once on five sites, with one cut off for 50 s. It found no wrong answer.

The cut-off site's load outlasted the cut, was a replacement, was killed, or gave up. The job's driver was killed, the job had `--allow-partial` or a deadline, it was the first of a chain, or its work ahead failed on a row that was then replaced.
In the last case another site replaced its own rows meanwhile. Each job was reported as waiting during the cut, and then read the late load. The partial one was marked, and the one with a deadline failed and was right after `braid retry`.
Upgrades with open jobs, attached tables and sites of several nodes were not played.
