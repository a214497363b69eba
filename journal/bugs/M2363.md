# M2363: A job finishes with part of its rows if a command fails under `find -exec`, or under another program that starts it without a shell

Kind: wrong answer
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L22.
An awk that `find -exec` starts exits with 3 after two of four rows. `find` exits with 0, and so does the job. [The rule for statuses](../exit-statuses.md) covers shells and what they start, and leaves other programs to check their own children.

## The fix

What `find` starts is checked like what a shell starts, since `find` forgets statuses as a shell does. `xargs`, `timeout`, `env` and `flock` pass a failure on by themselves.

A user's own program remains the judge of its children. From outside, one that has dealt with a failure looks the same as one that has ignored it, so no fix is possible there. docs/programs.md says so.

## What it cost

`find -exec` with a test other than `grep` and its like needs `unchecked`.

## The test

`check/bugs/M2363_failure_under_find_exec_goes_unseen.py`, which shows the bug without the fix. `TestAFailureUnderFindFailsTheCommand` has the exemptions.
