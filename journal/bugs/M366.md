# M366: A restore that can never serve makes the sound members delete the ledger's last copies

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it. `restore --own-copy` succeeded at a member with one flipped bit. The restored member never passed its scrub, but the sound members heard of its newer era and deleted their databases.
A backup that an older release wrote, with other checksums, was also said to be restored and could never serve.

## The fix

A restore checks every record of the backup or of the node's own copy before it changes anything (`scrubFile` in `voter/scrub.go`). For a node's own copy it also uses the digest of the last scrub, which shows a record that has vanished.
It passes a rotten value that a later write has replaced, since the restore clears that away. And a member of the old ledger keeps its database until the new one serves at two sites, or on its own node ([M381](M381.md)).

## What it cost

A restore reads the database once more.

## The test

`TestARestoreRefusesACorruptCopyAndChangesNothing`, `TestARestoreMissesNoRecordThatHasVanishedFromALastCopy` and `TestTheCopiesOfTheOldLedgerOutliveARestoreThatNeverServes`, which failed without the fix.
`TestARestorePassesEverySoundDatabase` and `TestARestoreGoesOnWithoutARottenValueThatHasBeenReplaced` guard against a needless refusal.
The tester's run on real nodes was repeated: the first restore was refused, and one at a sound member gave the table back. The older release's backup was not tried again.

## Attempts to break it

An independent tester damaged a real node's database in 151 ways (a flipped bit, a zeroed page, a cut file) and ran `restore --own-copy`. It refused 90 and left the file as it was, 60 restores served the right rows and output, and one crashed ([M420](M420.md)).
No sound copy was refused: neither those of a member killed 19 times under load, nor the data folders and a backup of the previous release, which both served after the restore.
