# M41: Read errors that pass fail a site's jobs, with the false news that its input is gone

Kind: broken promise
Status: open, a race

## How it showed, and its cause

Seed 8017 of the recorded check, `--with requests,faults`, at `82866ce`. For 13 s every read of the stored files of a site's three nodes failed. Each node set its copies aside, as it should since [H10](H10.md), and
had them back some 10 s later. Meanwhile two jobs failed with "every copy of split ... is gone; load its files again at that site". Nothing was lost, and no answer was wrong. `braid retry` is all that such a job needs.

A job cannot tell a copy that is set aside from one that is gone. It should wait while a node has one that it could not read, as it waits for a node that is absent.

`M41_passing_read_errors_fail_jobs.py` showed it at `688a4d6`, in its one run.
