# M628: A load that fails in a rack without its uplink says that jobs will wait

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the core found it on real processes. Three of a site's seven nodes were cut off together. A notice got all its three copies among them, and the loader said that jobs would wait. The other four served a seal and a job.

## The fix

The loader's error says that the failure may hold nothing if its node sees no more than half of the site. That the job finishes is [M620](M620.md), which is open.

## What it cost

Nothing.

## The test

`TestALetterIsScarceIfItsCopiesAreAllInHalfOfTheSite` in `internal/storage/outbox`. It failed without the fix. The tester's script then passed.

## Attempts to break it

Another tester read the rule for sites of one and two nodes, and ran the first tester's case once more, in which the loader gave the warning. Nothing was found.
