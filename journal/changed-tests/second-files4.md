# A test that changed with M200

## `TestAListingThatMetASwapIsNotTaken` (internal/run/attach)

The case "a file that never stops growing" had a new file `b` in its last listing, and demanded the log's last version without `b`. If `b` is the rotated log, that is the short answer of [M200](../bugs/M200.md).
The case now has no new file, and wants the same result. Its old listings are in "and soon is longer than before", which demands one more listing and both files. A file's version now also gives its size.

An independent reader's verdict: the change is right, and the test is stricter. By names and sizes, the old case cannot be told from a rotation, so it demanded a short answer. What it guarded, that a growing file does not hold jobs for ever, is still demanded.
It no longer demands that beside a steady stream of new files, which is the cost that M200 records.
