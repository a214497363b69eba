# B10: A dropped output is served with exit code 0

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/reading-after-a-drop.md and seeds 1041, 2194, 2219, 2226, 3009, 3014 and 3145 of the check. After those failures `ae2d6b3` added "Tell a cut-off site of a drop" to the README, and `b419e79` added 14a and 14b.
Before, promise 14 was "A dropped output is gone". At a site that is cut off, a plain `get ID` serves it after 50 s with a warning. In a cluster of two sites it does so at once, with no warning.
The rows are whole and right, so none of the brief's four promises is broken, but an output that was dropped as wrong or secret is still handed out.
The causes are client/output.go:32 and internal/ledger/job_read.go:114. A lone site cannot know of a drop, but it need not guess. Remove the fallback, and have the error name `--unconfirmed`, which exists;
`TestAnOutputOutlivesBothItsFirstSites` would pass that flag. With two sites, at least mark the reply as unconfirmed.
Reproduced 3 of 3 times with B10_dropped_output_is_served.py.

## The fix

A plain `get` reads only what most voters confirm, however long they are silent and however few the sites are. Its error names `--unconfirmed`.

## What it cost

Without the ledger's majority, a script must pass `--unconfirmed` to fetch an output.

## The test

`TestWithoutTheMajorityOfTwoSitesAnOutputIsServedOnlyUnconfirmed`, which failed without the fix. The reproduction covers the long wait with three sites.

## Attempts to break it

An independent reader paused a site that held an output for over 75 s, dropped the output and a made table meanwhile, and resumed the site just as the two others were paused. `get` by name and by id, and queries on both, gave no row. Once all were back, the output was refused as dropped.
