# Two helpers of the tests

- **The search for the nodes' settings.** Seven reproductions (G2, G4, G5 and G10 to G13) found `node.yaml` by a recursive glob over running nodes' folders. Such a glob raises an exception if a node deletes a folder
  under it, which once broke G4's search for logs. They now walk the tree, as that search does, and so do the lists of stored files in H10 and M41. No step, limit or verdict changed.
- **Two tests of the sandbox** skipped themselves on any error in starting a command. They now skip only where no command can be confined at all, as their neighbours do, and fail on any other error.

## Verdict of someone who changed none of it

The walks find the files that the globs found. The two tests of the sandbox are stricter than they were.

## Since that verdict

- **Two new tests grew with later fixes.** That of M668 has a second site (M822). In that of M661 the success that must be refused now names a partition, since one that has found no file is taken (M803).

Someone who changed neither has checked both. That of M668 asks of the first site all that it did, and more. That of M661 no longer showed that a success without files leaves the failure owed, so it now has such a repeat too.

## The reproduction of M920

M920's reproduction has lost its second case, which is mended, and is now `TestTheDayAfterARestoreIsCountedByEachNodesOwnClock`.
An independent reader found that test weaker, since it never asks whether files are kept. The case itself is now `TestARestoreAfterOneUnderAClockThatWasFarAheadStillSparesFiles`, as that reader prescribed.
