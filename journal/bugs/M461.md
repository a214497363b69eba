# M461: Jobs stay held after more than 32 loads that were given up have all succeeded

Kind: broken promise
Status: fixed

## How it showed, and its cause

The tester who found [M382](M382.md) suspected it from the code, and a test confirmed it. Beyond 32 failures of one site and table, the oldest are joined into one, which forgot their commands' ids.
So a command that had only been slow could not take its failure back, and jobs waited until someone ran `braid forgo`.

## The fix

A joined failure keeps a hash of each command's id, for up to 512 commands, and ends when the last of them has succeeded.

## What it cost

A table's head grows by up to 4.5 KB for each site with so many failures. Beyond 512 the failure stays, as any that the ledger cannot tell to be made good does, and the job's status names the remedy.

## The test

`TestManyLoadersThatWereGivenUpOweNothingOnceAllHaveSucceeded` in `internal/ledger`, which was seen to fail without the fix.

## Attempts to break it

An independent tester paused 36 real loaders of one table until all were given up, and let them go on: all succeeded, and a job then had every row with no `forgo`. With the oldest of another 36 killed, jobs rightly stayed held. They stayed so after that one command had been repeated with success, since the joined failure names five partitions; the status offers `forgo`. [M722](M722.md) has since fixed that.
