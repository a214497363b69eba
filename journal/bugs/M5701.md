# M5701: One user's twelve uploads of 30 MB take 2.8 GB of a node's memory.

Kind: other promise
Status: open

## Who found it

The tester of the limits on one machine, at a97ca6ca.

## How it showed

Other promise. Plain use. It breaks "Each may use up to 1 GiB of a node's memory for requests and results" (docs/security.md).

Twelve Postgres sessions of one user each create a table, `COPY` 30 MB into it, and commit. Each is within the limit of 32 MiB, and together they are within the 512 MiB that a user's connections may hold.
The node's own process grew from 0.4 to 2.8 GB, and was still above 1 GB two minutes after they had ended. Its live heap was 1.15 GB midway. The leads of the two other sites, which had no part in it, grew from 0.18 to 0.9 GB.
Each of the three members of the ledger grew to between 1.0 and 1.7 GB. All twelve succeeded, after 200 to 245 s. The node should have had some wait, or refused them.
It repeated 2 times in 2, on three sites and on one node. The script stops at 1.5 GiB of growth.

## The cause

The budget (serve/pgwire/budget.go) counts an upload's text once. At `COMMIT`, `upload.stage` turns it into some 130 jobs with 240 kB of SQL each, which are all kept until the statement ends.
The heap showed that SQL again in the client's answers (`Client.Run` and `Wait`, 25%), and in the lead's mirror of all kept jobs (`Ledger.KeptJobs`, 18%). That mirror was 69% of the heap at another site, where no budget counts it.

## The fix

None yet. The finder proposed this. Send an upload's rows as files, as N727 suggests. Until then, keep the text of SQL out of the mirrors and out of the answers about a job, and have the budget count each copy that is left.

## The test

`check/bugs/M5701_uploads_pass_the_memory_limit.py`.
