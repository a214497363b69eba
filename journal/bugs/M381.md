# M381: A node with a drained or dead neighbour deletes its site's copy of the ledger

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester who attacked [M310](M310.md) found it. When one of three sites left, the voter at the second gave up its seat for a learner's. It kept no `ledger.last`, since its site had another node that could have a copy. That node was drained, or down.
With the first site's disk lost at that moment, no node had a ledger, or only an old one. The cause is that of [M226](M226.md), [M282](M282.md) and M310 too: a node judged from its roster whether its copy was needed.

## The fix

Every node that gives up a seat keeps its database (`voter/last_copy.go`), after a last commit of what its member has applied. It deletes the file when its own new member has caught up, or on proof: it reads the ledger's revision from the leader,
and members at two sites that stay (at the only site, if there is one) answer that they have that revision on disk. If the file cannot be set aside, the seat's folder stays until there is that proof.

A new member's folder is marked until it has caught up. Its database may lack any number of writes, so it is neither kept nor restored from.

## What it cost

Room for an old database on any node that has lost its seat: for a moment while two sites are well, and otherwise until they are. Meanwhile the node reads the ledger and asks each member about once a second.
Two new files, `ledger.last-digest` and `ledger/learning`. A folder without them is read as before, so the disk format has not changed.

## The test

`TestANodeKeepsItsCopyThoughItsSiteHasAnotherNode`, `TestAMemberCountsAsASecondCopyOnlyIfARestoreThereHasEveryWrite` and `TestAMemberThatNeverCaughtUpIsNotRestoredFrom`, which failed without the fix.
The tester's runs on real nodes were repeated, with the neighbour drained and with it down, and the output was fetched in both.

## Attempts to break it

An independent tester found that the fix strands a node whose ledger folder is a symbolic link to another file system ([M490](M490.md), since fixed): the hard link fails, the proof needs the very seat that is refused, and so a drain did not end, or no job finished after a forced removal.
With plain folders on real nodes, no `ledger.last` was left over after two drains and two restores, and the restores after the drains had every output. The case with a drained or dead neighbour was not run again.
