# M881: A file that is mended in place behind a link, and loaded, still holds jobs

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester found it, attacking [M629](M629.md) and [M630](M630.md), which together caused it. A load failed on a truncated Parquet file, which was fetched again to the same real path and loaded. Jobs still waited if the repeat went through another set of symbolic links, as `in/*` does once another day's link has come.
"The same path on the same disk" compared real paths, but told disks apart by hashes that also depend on the links.

## The fix

A command also gives those hashes without its links and hidden folders (`Run.Disks`), and a load's real paths are compared under them. Paths as they were written are still compared under `Run.Places`, and so are two failures, since one that was killed early has no real paths.

## What it cost

The clients' protocol gains `LoadCommand.disks`, and a failure's record three more hashes. A committed load keeps these instead of its `Places`. The disk format is still 4.

## The test

`TestALoadMakesGoodOnlyTheFilesThatItCouldSee` in `internal/run/load` has three more cases. The two in which a file is mended in place were seen to fail without the fix; the third guards against a link that leads to namesakes. The tester's case passes.

## Attempts to break it

On real processes, another tester mended a file behind a link and loaded it by its real path from a new container, which released the day. The same real path on another disk did not, nor did a link that had moved to a namesake. Network file systems were not tried.
