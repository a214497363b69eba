# I2: A site that cannot dial out is given the reduce of jobs that do not need it, and they never end

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Promise 21: "A dark site stops none that does not need it." Site a can be dialled but cannot dial, as after a change to its firewall. Both of its links are known to be down, and the doctor says so.
A small job on a table that lies only at b and c still has its last stage reduced at a. The part cannot leave, and the job waits for ever with "no second site can be reached", although b and c reach each other.
It finishes once a is cut off altogether. A fault of one site thus stops the whole cluster's jobs.
Cause: `newNetwork` (internal/decide/job/route/network.go:51) gives compute to a site with no way out, and `latency` (internal/decide/place/lone.go:22) prices a copy that cannot be made at nothing, which makes that site the quickest. `spread` (internal/decide/job/route/spread.go) then finds no hop, and nothing reduces the group again.
Fix: count a site from which no link leads as dark for that job, so that it is given nothing and what it holds is made again.
Evidence: seen in about half of all fresh clusters (7 of the first 13), and then for most small jobs. What spares the others is not known. I2_site_that_cannot_send_traps_other_jobs.py tries up to six, and reproduced it 3 of 3 times.

## The fix

A site whose links have all been down for 10 s, while another site has one that is up, counts as dark for the jobs of other sites (`Atlas.Stranded`), and they claim its own jobs.

## What it cost

Such a site no longer maps ahead for other sites' jobs.

## The test

The transcript `job/testdata/no-way-out` fails without it. The reproduction printed BUG before, and is right now.

## Attempts to break it

An independent reader played this fault against a job that reads a made table, which then waited for ever. That is [M70](M70.md), now fixed.
