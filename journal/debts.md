# A failed load is a debt of named files

This replaces the way in which [owed loads](owed-loads.md) were made good. Announcing a command before it searches, and keeping notices in an outbox, stay as they were.

## The problem, and how we knew

A failed load holds jobs until it is made good, so braid had to answer "is this command the repeat of that one?" It guessed, from hashes of disks, mounts and folders, from
files' names with a second sign, from sampled rows, and from a Lamport clock of the site's nodes. The journal shows a cycle. A wrong answer was mended by a wait, that wait was filed as a bug,
and its fix guessed again: [M625](bugs/M625.md), then [M800](bugs/M800.md), then [M871](bugs/M871.md). At 571efa79 this cause had four open wrong answers and four open needless waits.
A review then derived three more wrong answers from it, and all three showed on a real node at the first try ([M1000](bugs/M1000.md) to M1002).

Some pairs of cases leave equal records and need opposite outcomes: M871 and M800, [M914](bugs/M914.md) and M1001, [M260](bugs/M260.md) and M1000. No guess can serve both of a pair.

## The options

| Option | Outcome |
|---|---|
| One more sign for each case | That was the method so far. It took about 1,100 lines, and the list of open cases grew. |
| Only `braid forgo` ends a debt | Sound, but every killed cron job would need a person. Not built. |
| Only the very file pays | Sound, but a file that is mended in place, or a loader that is killed in its search, would need a person. Not built. |
| The very file from anyone, or the path from the same named loader | Built. It is Delta's `txnAppId` with Snowflake's record of files. |

## The rule

An entry goes only when repeating the failed command would add nothing for it. [reloading.md](../docs/loading.md#recover-from-a-failed-load) has the cases.
`ledger/debt.go` and `payment.go` decide, and read nothing. `debt_store.go` keeps the records.

## Where the build differs from the reviewed design

- **Order comes from the command's id.** The design had the first answer list the loader's debts with their revisions, and the last notice repeat them. But an id already holds a version of the table
  that was read before the search, and each part of a debt has the version that first had it. One comparison does the same, with nothing more on the wire.
- **No test by ctime is kept for loads without stamps.** The design kept it, but it is the cause of M1002, and would have left that open for every file loaded so far.
  The price is that such files count as new until a command has read them, which can only make jobs wait.
- **`--append` on either command stops payment by path.** The design looked only at the failed one. But a `today.csv` that is refused on its second night, and gets the flag on its third, would have lost a night.
- **A plain load does not vouch for a failed `--replace`.** It passes over files that were to be read anew, so repeating the failed command would still change the table.
- **A success vouches for its files only if the table has lost no rows since it began, or it had read the debt.** Otherwise a notice that is delivered late would pay for rows that were dropped and then failed to load again.
- **`Load.Supersedes` went too.** It let any loader's file at the same path stand for a killed load that was still open, which is M871 by another road.
  A payment narrows the open load instead.
- **A file whose name says no format is owed as a file,** unless it is empty. As debris, an `01.csv.bz2` that left its spool would have been paid by the next hour's load, which is M1000 again. A README that is moved away needs `braid forgo` for that.
- **A file's hashes take in its partition,** since a link can put one file into either of two.
- **A part keeps up to 256 file names.** One example for each partition would often have named a good file that had been paid since.

## What was weighed, and not built

- A refusal of files that the table has used to make good earlier tries. It could pay by version, but a plain load that is refused for equal bytes would then pay for an `--append` of them that never happened. So a refusal pays nothing.
- A debt of over 4,096 files is paid only by the same set. A repeat that finds one more file in that partition needs `braid forgo`. A sample would accept the good files alone.

## What it costs

A sound load makes no call for the site's time, where it made two, of two rounds each. It writes its new files' hashes to the ledger twice, at about 20 bytes for each, up to 4,096, and deletes them when it commits.
No timing was measured. Users need `braid forgo` in more cases, and containers need `$BRAID_LOADER`.

Failures and open loads that 571efa79 recorded have no list of files, so no load pays them. They hold jobs until they are forgone, sealed or expired (`ledger/unlisted_test.go`).

## Wrong guesses

The first draft moved a command's debt to its loader's record when any of its loads was given up. But a rerun gives up the killed load for its receipts before it tells of its success,
and the killed command's announcement would then have stayed open with nothing to pay. So the debt is copied, and stays for as long as the command has an open load.

It also let a failed command owe nothing for a file that it had read and found to have no rows. Three tests of cut-off sites then saw jobs finish: their file is a `.gz` of one line
that is not compressed, which has no rows to sample and yet may fail to load. Only the site's verdict on an offer excuses an empty file.

## An independent test

A model that had not written this spent about 20 minutes on it: reading the rule for holes, and then playing them on real nodes.

- **Two bugs, both mended.** A folder that had left its spool unsearched was paid from above ([M1340](bugs/M1340.md)). A killed load of over 4,096 files was never paid once another file had come ([M1341](bugs/M1341.md)),
  so "only the same set" above has become "the same set, and any newer files".
- **Two limits,** whose twins are the ordinary recovery: files that no search found ([M1342](bugs/M1342.md)), and a file that is overwritten without `--append` ([M1343](bugs/M1343.md)).
- **What held.** Three cron jobs ran on three sites: of a folder, of a folder with `--append`, and of a glob of folders. Each was sent a kill at six instants from 60 to 300 ms, and 16 of the 18 kills came in time.
  Then each failed once and was killed once while its site had no ledger, and all nodes restarted. After that outage jobs waited and seals were refused. After every fault the same command alone gave the right count.
  The tests of the outbox, of `run/load` and of the service's announcements pass under the race detector.
- **A search that is recorded after its repeat cannot be ended by the ledger.** Its id has an old version, but so has the id of a command that began later at a node which was cut off, and that one may have met new files.
  To discard the notice of a caller that has hung up would let a loader that is killed in an outage leave no sign. So it waits for the loader's next run, and the recorded check's clients follow that remedy.
  The clients' part has a unit test, and its pattern was tried on a real status. No seed was played with it.
- **Left as it is.** A job that stages its files in a new temporary folder for each run needs `braid forgo` after a failure, since its repeat has other paths.
