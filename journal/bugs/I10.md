# I10: A lead that missed another site's joining finishes jobs with their output at one site

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

The brief's third promise: output is "on at least two sites before success is reported". Node a/2 is down while site b joins. Later all of a restarts while b is out of reach, and a/2 leads.
It knows of no other site, so a job finishes in 0.6 s with `"sites": ["a"]`. Without a/2 the same job waits, as it should.
It is rare: it needs one site to have the ledger's majority, as in every cluster of two, and a lead whose `peers.json` is out of date. By reading, a `peers.json` that cannot be written does the same.
Cause: the number of sites in `Manifest.Check` (internal/ledger/job_write.go:182) is `len(m.Sites())` (internal/ledger/voter/voter.go:91), which is a hint. Nodes pass on notices, but not the sites that they remember from before a restart.
Fix: count the sites by the ledger's own records of members, in the write that publishes; and have followers tell their lead of the sites that they remember.
Evidence: reproduced 2 of 2 times with I10_lead_forgets_the_other_site.py.

## The fix

Each node adds the sites of the ledger's members to those that it knows, whenever it learns of the members, which it does before it can use the ledger. So the
driver waits for a second site, and the write that publishes demands one, whatever the node's `peers.json` says.

## What it cost

Nothing.

## The test

`TestANodeThatHasForgottenASiteLearnsOfItFromTheLedger`, which failed without the fix.

## Attempts to break it

On a real cluster, an independent reader deleted every node's `peers.json` and wiped the node that had missed the joining. The job rightly waited. After a restore it did not: that is [M176](M176.md).
