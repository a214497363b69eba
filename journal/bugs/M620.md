# M620: A load that fails on a machine without a network holds no job while that machine is away

Kind: wrong answer
Status: a limit

## How it showed, and its cause

A tester of the core found it on real processes. One machine of a site of three lost its network, and a loader on it reached only that machine's node. It failed, and said that jobs would wait. A job elsewhere finished without its rows, and a seal passed,
which then settles the failure for good. The notice had one copy, and the site's other nodes answer for it without that node. The same holds for a rack that is cut off ([M628](M628.md)).

## What was tried

The node copies the notice to the others as soon as it can ([M710](M710.md)). The loader's error now says that the failure may hold no job and stop no seal, whenever the notice has fewer copies than the site could keep, or its node sees no more than half of the site
(`IsScarce` in `outbox/outbox.go`; two tests in that package). The tester's script accepts that error, and now passes. But that mends only the false word.

No fix is possible for the job. Nothing has left the machine, so to the rest of the cluster it is the same as one that has died with no load. To wait for it is to let one dead machine in a thousand hold every job and every seal, which the brief forbids.

## The test

`check/bugs/M620_load_that_fails_on_a_lone_machine_holds_no_job.py` is expected to show it. Since [the site's log](../site-ingest.md) replaced the outbox, such a node records nothing, and the loader says that.

## How it was closed

It stays as a limit, with the argument above: nothing has left the machine, so the cluster is in the same state as if it had died idle. It is the same as a loader that reaches no node, and the loader's error says so. A table that is declared with `--seal-by`, and a script that runs `braid load && braid seal`, close the gap, since jobs then wait for a word that never came. The reproduction still shows.
