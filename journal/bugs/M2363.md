# M2363: A job finishes with part of its rows if a command fails under `find -exec`, or under another program that starts it without a shell

Kind: wrong answer
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L22.
An awk that `find -exec` starts exits with 3 after two of four rows. `find` exits with 0, and so does the job. [The rule for statuses](../exit-statuses.md) covers shells and what they start, and leaves other programs to check their own children.

## What has been done

No fix has been tried yet. The node could judge every process. Programs that test a child's status on purpose would then need `unchecked`.

## The test

`check/bugs/M2363_failure_under_find_exec_goes_unseen.py` is expected to fail.
