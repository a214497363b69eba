# M2205: a job that has gone back to waiting never asks its sites again, and finishes without a load that failed at a cut-off site

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, by reading how a provisional pin is dropped.

## How it showed

It takes two outages of links in one night.

1. Site b is cut off, and its load fails. A job is submitted, and site c answers that it owes nothing.
2. Site b returns and reports its load. The job drops its pin, and waits for that load to be repeated, which can take hours.
3. Site c is cut off, and its load fails too. Its error says that jobs wait for its files. The job still shows as `waiting`.
4. Site b repeats its load. The job shows as `running` at once, though c is dark.
5. Site c returns and reports its failure. The job finishes without c's file, and has no warning.

The control is the same query, submitted after step 2. It waits for c's load, as it should.

## The promise

The brief's second promise, and 38b. docs/waiting.md says that a job waits if "an unreachable site has rows of the table", that a later load holds it if it fails,
and that it "discards its work, waits for that load" if a site reports one while it is `waiting`.

## The cause

`StartOver` (internal/ledger/provisional.go) carries `Heard` into the next attempt, and `newInquiry` (internal/run/driver/owed.go) leaves out every site that has ever answered.
So the next pin is final on answers that may be hours older than it is.

## The fix

A job that drops a provisional pin forgets the answers, and asks every site after its next pin. Its record keeps the revision of the newest notice that it has acted on (`Job.NoticesSeen`), so no notice drops two pins.
After 16 restarts the answers stand as they did before, so that a site whose every notice is late cannot keep a job from running.

## What is left

A site is asked once for each pin. Suppose that it answers, is cut off and fails a load, all while that pin waits for another dark site, and stays cut off until the other has answered. The job then does not wait for that load, which began after its pin.
To ask again after each late answer would need all sites in reach at once, and jobs would no longer finish while sites go dark in turn. docs/waiting.md states the rule.

## What it cost

After a restart, a job also waits for a site that had answered and has gone dark since.

## The test

`TestAJobThatHasDroppedItsPinAsksItsSitesAgain` and `TestAJobStopsAskingAgainIfItsPinsAreAlwaysDropped` in `internal/run/driver`, and the script in `check/bugs`.

## It came back with the sites' logs

At 9978eb9e the reproduction showed the bug once, after passing in earlier runs. A job that has waited for one site asks the others again, but waits for that second answer only while a site is in reach (`askOnceMore` in `driver/inquiry.go`).
If c already counts as dark then, the job goes on without it.

Each site now gets its first concern again, so the job waits for the second answer of a site with a share even while that is dark. A driver that takes a waiting job over also asks the sites that have no grant and are expected to load.
A job with `--allow-partial` no longer asks twice, since no failed load holds it. `TestAJobThatHasWaitedForOneSiteNeedsASecondAnswerOfAnotherThatHasGoneDark` holds the inquiry at that step, which the script reaches only by luck.

The price: a job that has waited over a second for one site now also waits for another that went dark meanwhile, even if all that site's pieces had arrived.
The sites are asked twice and no more, so that jobs still finish while sites go dark in turn. A load that fails after a site's second answer does not hold the job.
