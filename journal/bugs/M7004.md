# M7004: A new epoch of a site's log may begin from an older or an empty copy, because a read has failed.

Kind: lost data
Status: fixed

## Who found it

The review of the design.

## How it showed

By reading, and in a test. A member that was slow or could not be read counted as having no copy, so a node with less became the successor. A successor that failed to copy its own database, as on a full disk, began from an empty one. Jobs then waited, but loads that a disk still had were forgotten.

## The cause

`describeCopy` and `salvage` dropped their errors.

## The fix

Both now fail if the error is the system's, and so does a succession whose replay meets one. The lead tries again. Only a copy that is absent, or whose bytes are corrupt, counts as empty.

A site whose log has lost most voters now also waits while a live node cannot read its copy, until that node is stopped or mended.

## The test

`TestADiskThatCannotBeReadIsNotTakenForAnEmptyOne` in internal/ledger/voter.
