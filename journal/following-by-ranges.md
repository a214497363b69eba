# Following by ranges

## The problem

Testers found eighteen bugs in the first follower ([following.md](following.md)), of which two lost data. They had four causes.
It knew files again by their names and first bytes. It cut rows by a rule of its own. The site did not know what its copies
were copies of. And it exited, or kept silent, where it could not go on.

## What was built

The batches stay, since they make a load safe to repeat and outlast the deletion of a log. Four things are new.

1. **Parts.** Each copy's fingerprint has its stream, its range, and the hash of the file up to the range's end. A file that
   another command has loaded is the range from 0. The follower asks before it copies and before it loads. The site refuses
   a part whose answer has gone stale, when the load begins and when it commits.
2. **Descriptors.** Text files stay open between rounds. Bytes decide only which new file continues one that has just gone.
3. **The reader cuts.** `textfile.WholeRows` runs the CSV and JSON readers on raw bytes, with UTF-16 narrowed to a byte a unit.
4. **A standby.** The follower keeps an announcement open that has no partitions. It holds the watermark, and becomes a debt
   if it is not renewed. The follower has a loader's name to itself, and each report says which of that name's debts still stand.

The loader's reader changed too. Generated variants of a CSV file and of a file of JSON lines gave the same results before and after.

## The options

| Question | Option | Outcome |
|---|---|---|
| Where are the offsets? | Only at the site | Not built. Each round would read every part of each live file, 2,880 a day |
| | In the state, checked against the site when its epoch changes | Built. A round costs what an offer does |
| How is a restore noticed? | A digest of each partition's files | Not built. With many followers at a site it differs in every round |
| | The ledger's era and the log's epoch | Built |
| Is a missing part forgotten, or dropped? | Send all that is missing, as a nightly load does | Not built. A restore would undo old drops |
| | A site forgets only its newest loads, so send those that are newer than the newest that it has | Built |
| How does a dead follower hold jobs? | A new record with a lease | Not built. Open loads already expire into debts |
| | An open load with partitions | Not built. Every query would wait for the next round |
| Does a clean stop hold jobs? | No | Not built. The logs go on while a service manager has it stopped |

## Wrong guesses

The model (`run/follow/model_test.go`) failed on 18 of its first 60 seeds. It showed these, which the finders' scripts did not:

- Parts were ordered by the time of their copy. The clock may go back, and one batch is several loads. They now carry a count that only rises.
- A log and its copy may both be new in one round. If the copy came first, the log passed for its successor, and both counted.
- A file without a first row was taken to have no rows. A truncated CSV log has lost its header, so its one row passed for that.
- A small stream was forgotten as an heir's source after two minutes, though its compressed file had been born in time.
- A file that lacks its header was taken before the one that had it.

## What is left

- Jobs do not wait for lines that are younger than one round, nor in the first minute after a follower's death.
- A file that comes and goes while the follower is down leaves no trace. Nor does the last line of a log that is rotated out of the
  folders then, if its writer had closed it and it had never been seen to grow.
- A small file that is rewritten with other rows counts as new, since a spool that reuses a name looks the same.
- If a replacement that the follower has relied on is reverted, it does not send those lines.
- Parts from before format 16 have no range, so they are neither sent again nor healed.
