# F16: A folder that is attached while it is being loaded counts twice for good

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/analysts.md says that `attach` refuses a file that the table has, and `load` an attached one. An operator attaches a folder while its first load is still converting. Both commands exit with 0, and the table has 6,000,000 rows for 3,000,000. No later listing notices. It takes a long first load and someone who tries `attach` meanwhile, so it is uncommon, but nothing ever shows it.

The listing compares only with committed loads. The load's commit compares with what the table has gained, but `compareWith` throws attached loads out (ledger/load.go:164, from `stillNew`). At the commit, repeat `apartFromAttached` and `checkPaths` for attachments and listings that are newer than `Checked`.

Reproduced 3 of 3 times with F16_attach_during_a_load.py.

## The fix

A load's commit compares its files with the attached ones that the table has gained, too. It begins again if one matches, or if its site has attached anything meanwhile, and is then refused in the usual way.

## What it cost

Nothing.

## The test

`TestALoadBeginsAgainIfItsFilesWereAttachedWhileItRan`, which failed without the fix.

## Attempts to break it

The other order broke it. A first listing missed an equal file that a load or a revert put into another partition between the listing's comparison and its write.
It now compares again with all that the table has gained. `TestAFirstListingSeesACopyThatComesIntoAnotherPartitionAsItCommits` failed without that.
