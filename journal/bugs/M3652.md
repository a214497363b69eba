# M3652: A job counts a file twice if two sites have just confirmed it

Kind: wrong answer
Status: fixed

## How it showed

By reading. Since each site confirms its own loads, two can confirm one file. The lead found that only once both had been published, which is a minute later at a busy site. No release had the bug.

## The fix

A site makes that comparison before it answers a job, and includes its tail. The driver compares the files of the sites' cuts, and on a match has one site publish and starts again. So the debt holds the job.

## What is left

A driver that takes a job over does not wait for a second answer of the sites that had been heard. If both loads are in tails, and the takeover falls between the two sites' answers, it may finish before it has both sets of hashes.
A job with `--allow-partial` does not wait for the debt. It counts both loads, and is marked as partial.

## The test

`TestAJobDoesNotCountAFileThatTwoSitesHaveConfirmed` in package `driver`.

## A seal hid it

A site that was cut off loaded a file which another site had, and sealed the day. The seal then settled the debt as it does a failed load's, and the job gave 4 rows for 2.
No seal now settles a debt that came to light afterwards: this one, a lost log's, or a file that was passed over in the dark. The test has that case.
