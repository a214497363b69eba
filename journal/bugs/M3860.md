# M3860: A job that has waited for a file of two sites counts it twice after the user has dropped one load

Kind: wrong answer
Status: fixed

## How it showed

While writing the reproduction of [M3652](M3652.md). A job waits for the debt of such a file, and advises `braid drop --load` and then `braid forgo`. After exactly those steps it gave 202 rows for 102, with no warning.

## The cause

A job that waits for a site's cut has been pinned already. The drop comes after its version, so it still read both loads. The earlier test took only the other way out, in which the user says that they are two files.

## The fix

A cut notes that it has waited for rows that may count twice. When that wait ends, the site asks the ledger's leader whether the table has lost rows since the pin, and if so has the job pinned again.

## The test

`TestAJobThatHasWaitedForATwinReadsItOnceAfterOneLoadIsDropped` in package `driver`, and the script of M3652.
