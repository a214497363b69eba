# Tests that changed with the checksums of a task's files

- The store's tests of `Adopt` now pass the checksum that it demands. They expect what they did.
- The kernel's `rig.run` also compares each output with its checksum.
- The reproduction of B8 keeps its case and its control, and gains one: a file with page CRCs that rots before its first read.

## An independent reader's verdict

All three stand, as read against the commit that added the checksums and against the first form of B8's reproduction. The store's tests gain only an argument, and `rig.run` only a check.
B8's verdict demands of its old case what it did, and the same of the new one, which has a control of its own. No other test changed in that commit.
