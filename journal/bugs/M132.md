# M132: After a takeover, a job can finish without a failed load at a site that has gone dark

Kind: wrong answer
Status: fixed

## How it showed, and its cause

It is what the fix of [B3](B3.md) left. A new driver did not know which sites had answered the last one, and waited for no dark site. A site could do its part while it kept a
loader's notice, or the first driver could die between a site's answer and acting on it.

## The fix

The driver writes in the job's record which sites it has heard (`Job.Heard`), half a second after the pin and as more answer. A new driver waits for every other site with rows, dark or not.

## What it cost

One more write to the ledger for a job that lasts over half a second, and a field in its record. If a site did its part and went dark before that write, a job that is then taken over waits for it.

## The test

`TestANewDriverWaitsForADarkSiteUnlessTheLastOneHadItsAnswer` in `internal/run/driver`, seen to fail both without the write and with the old rule. It plays the drivers' parts.

## Attempts to break it

An independent reader brought the race about on real processes, with a build in which one site could be kept from recording its notices. That site mapped its rows while it kept the notice of a failed load, and went dark.
The driver's node was killed. The new driver waited, started the job again when the notice came, and finished with every row after the load was repeated.
Three tries to show on real processes that a site which has answered is not awaited proved nothing, since the job still needed that site's part. Its test failed with the fix undone.
