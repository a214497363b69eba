# M1240: An attached text file that is made again shorter is taken for replaced

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The random test of [the rule for attached rows](../attached-rows.md) found it, and its generator was narrowed. A file was deleted and half
copied back between two listings. It had a new inode, as after a rename, so a job counted 1 of its 3 rows.

## The fix

Inodes no longer account for a file. A smaller file at the path counts only if it cannot be read half written, as an object or a Parquet
file cannot, or if the old one is found under another name, as a rotated log is. Text in a folder otherwise needs a marker or `braid attach`.

## The tests

`TestATextFileThatIsMadeAgainShorterBetweenTwoListingsHoldsJobs` in `internal/run/attach`, and `TestNoRowThatWasListedLeavesWithoutAWait`
in `internal/decide/intact`, which again cuts any file.
