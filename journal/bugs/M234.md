# M234: A job that makes a lead's scheduler panic holds up its site for ever

Kind: crash or hang
Status: fixed

## How it showed, and its cause

It takes another bug, and none is known. [M183](M183.md) blamed a job only for a panic in its orders or its plan. After any other, the next term met the same job, and the same panic.

## The fix

After three such panics, each new term ignores the orders of one job more, the newest first (`inquest` in `site/crashes.go`). If a term then lasts three times as long as those that panicked, that counts
against the job which was left out last, and all are let in again. The third count fails the job, so panics that merely stop fail none.
A panic that comes with every job left out, as one in the repair of stored files may, is no job's doing. There is nothing to take away then, and the lead tries again every second.

## What it cost

Nothing, unless a lead panics. The search takes some seconds for each newer job, three times over.

## The test

`TestPanicsThatNameNoJobFailOnlyTheJobsThatCauseThem` fails without the fix. In a real cluster, a panic was planted once where a lead takes a job's splits. That job failed, and a newer one beside it gave the right rows.

## Attempts to break it

An independent reader made the leads of three real sites panic in every decision while they had one job. That job failed after 104 s, and no other did, nor did earlier panics at random fail any.
But each site searches by itself, and does not learn that another has found the job. So two sound queries were left out for two minutes, and the next two for 104 s. Loads were not held up. With the fix undone, its test failed.
