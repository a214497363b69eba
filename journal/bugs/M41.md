# M41: Read errors that pass fail a site's jobs, with the false news that its input is gone

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 8017 of the recorded check, `--with requests,faults`, at `82866ce`. For 13 s every read of the stored files of a site's three nodes failed. Each node set its copies aside, as it should since [H10](H10.md), and
had them back some 10 s later. Meanwhile two jobs failed with "every copy of split ... is gone; load its files again at that site". Nothing was lost, and no answer was wrong. `braid retry` is all that such a job needs.

A job cannot tell a copy that is set aside from one that is gone. It should wait while a node has one that it could not read, as it waits for a node that is absent.

`M41_passing_read_errors_fail_jobs.py` showed it at `688a4d6`, in its one run.

## The fix

A node tells its lead while it has a copy that is set aside for a read error (`Store.HasUnreadable`). A job that lacks a split, a list or a part at that site then treats the node as it does an absent one (`View.MayBringBack`).
Copies that are deleted, or that read without an error and do not match their hash, still fail a job after ten seconds.

## What it cost

A field in a node's news and one in a site's overview, in wire version 7. A job whose split is really gone fails after five minutes, or at its deadline, if a node of that site also has an unreadable file.

## The test

`TestASplitIsNotCalledGoneWhileANodeHasFilesThatItCannotRead` in `internal/decide/lead` fails without the fix, and `TestACopyThatFailsForAWhileIsNotOfferedAndThenComesBack` has the store's half. The reproduction is right.

## Attempts to break it

On real processes, the read errors lasted 46 s on all three nodes of a site, and the site that had taken the job was killed meanwhile. The job finished with the right sum.
