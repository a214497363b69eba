# M324: `forgo` succeeds and a killed load still holds jobs, if the site's lead changes meanwhile

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 9315 of the recorded check failed so, and the tester who ran it repeated it on real processes. `forgo` waits to see whether an open load is renewed, and took a shorter silence for a renewal.
But a new lead counts every silence from the start. In that seed the loader had failed on a bad row, and why its load was still open is not known.

## The fix

The lead's answer names its term, and lengths are compared only within one (`Silent` in `keep/keep.go`).

## What it cost

A field in that answer. `forgo` waits its ten seconds again after a change of lead.

## The test

`TestALoadIsStillSilentAfterAChangeOfLead` in `internal/storage/keep`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester ran the first tester's script on real processes for two rounds, each with three killed loads and a kill of the site's lead during `forgo`. No job was held afterwards. Nothing else was tried.
