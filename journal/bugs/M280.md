# M280: A restore at a drained site brings back an old ledger, and replaces a newer copy

Kind: lost data
Status: fixed

## How it showed, and its cause

Found in an attempt to break [M226](M226.md). Of three sites with one node each, two were drained. One got the learner, and the other kept its `ledger.last` for good.
After a further load and a job, `braid restore --own-copy` at that site succeeded without a word. The other members gave up their newer copies: the table had 100 of its 200 rows, and the job was not found.

## The fix

A node deletes the file once other members serve at two sites, and keep their seats (`expireLastCopy` in `voter/witness.go`). The restore there then fails, since it finds no database.
A node that is down or cut off at that time keeps the file until it is back. Its copy is then as old as that of any member that has been away.

## What it cost

A node asks the members how they are once a second while it has the file.

## The test

`TestANodeKeepsNoAgeingCopyOnceAnotherSiteHasTheWitness`, which failed without the fix. The run on real nodes was repeated: the restore was refused, and the table kept its 200 rows.

## Attempts to break it

An independent reader ran the five cases in [M282](M282.md), and no node had a `ledger.last` at the end of any. A node that was restarted while the only voter was dead kept the file, and a restore from it had the acknowledged write.
