# M1242: The commit of another day vouches for an attached file that was cut

Kind: wrong answer
Status: fixed

## How it showed, and its cause

It was found by reading rule 3 of [the rule for attached rows](../attached-rows.md). A day's only file was cut, and jobs waited. That night
another day was appended, which wrote the `_SUCCESS` at the table's top again. The cut file was a new version with new bytes below a
newer marker, so jobs went on without its other rows. A day that was half copied back passed in the same way.

## The fix

A marker that also stands over unchanged files of other partitions does not vouch for a text file at a lost one's path in a folder.
Spark gives the files of each run new names, so its overwrites of single days still go on.

## The tests

"cuts a file, and commits another day" in `TestWhatAWriterDoes`, and `TestTheCommitOfAnotherDayDoesNotVouchForAFileThatWasCut` in `internal/run/attach`.
