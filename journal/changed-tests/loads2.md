# Tests that changed with the checksums of a task's files

- The store's tests of `Adopt` now pass the checksum that it demands. They expect what they did.
- The kernel's `rig.run` also compares each output with its checksum.
- The reproduction of B8 keeps its case and its control, and gains one: a file with page CRCs that rots before its first read.
