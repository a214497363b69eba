# M3652: A job counts a file twice if two sites have just confirmed it

Kind: wrong answer
Status: fixed

## How it showed

By reading. Since each site confirms its own loads, two can confirm one file. The lead found that only once both had been published, which is a minute later at a busy site. No release had the bug.

## The fix

A site makes that comparison before it answers a job, and includes its tail. The driver compares the files of the sites' cuts, and on a match has one site publish and starts again. So the debt holds the job.

## What was left, and its fix

- **A job with `--allow-partial`** did not wait for the debt. It counted both loads, and was marked as partial. It also skipped the comparison whenever a list of files could not be read.
- **A site that `--sites` leaves out** held no job with its debt, although its rows are read.
- **A driver that took a job over** did not wait for the sites that had been heard, so it could finish before it had both sets of hashes.

The rule is that **no job goes on until one driver has compared the files of all its cuts, and the user has decided on every match.** Such a debt is marked as `Doubles`, and nothing that excuses missing rows excuses it.
A driver whose record lacks some site's cut waits for every site with a cut, and records no answer until it has those of the earlier driver's sites too. A partial job passes over only the lists of the sites that it leaves out.

Leaving the later load out of a partial job was considered. It would need no user, but the two files may be different files with equal bytes, and the load may have other files too.
The wait's headline used to be that of a lost log, "may have lost its newest loads". It now says what happened.

## The test

`TestAJobDoesNotCountAFileThatTwoSitesHaveConfirmed` and the other tests of `driver/twins_test.go`, and the script in `check/bugs`, which gave 202 rows for 102.

## A seal hid it

A site that was cut off loaded a file which another site had, and sealed the day. The seal then settled the debt as it does a failed load's, and the job gave 4 rows for 2.
No seal now settles a debt that came to light afterwards: this one, a lost log's, or a file that was passed over in the dark. The test has that case.
