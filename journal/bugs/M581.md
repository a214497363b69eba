# M581: A job that starts again for a site's late load fails if that same site replaces pinned rows

Kind: broken promise (the job fails with a reason)
Status: fixed

## How it showed, and its cause

The engineer who fixed [M325](M325.md) found it as the remainder of that fix. A committed load did not say when its command began, nor which failed load it repeated. So any replacement or reload by a site that was late might be the load that the job should have waited for, and the job failed rather than miss it.

## The fix

A committed load keeps a version that the table had before its command began, unless a failed or open load of its site may have had files of its partitions (`Load.Asked`).
If that version already had the site's delayed notices, the load is neither a late command nor a repeat of one. The job then leaves it out, as it does another site's.
Every doubt still fails the job, which is [M721](M721.md). [M720](M720.md) covers a late load's bytes that come in another partition.

## What it cost

A load's record has the new field `Asked`, of a few bytes; the disk format is still 4. A load without it counts as possibly late.

## The test

`TestAJobThatStartsAgainOutlivesALaterReplacementAtTheLateSite` in `internal/run/driver`. Its two sound cases failed without the fix, and its three others did when every load was taken for a later one.
The first reproduction passed with the fix, and is now `TestAJobThatStartsAgainForACommittedLoadOutlivesALaterReplacement`. On three real sites, a job gave its pinned rows plus the late load's though the late site replaced pinned rows while it waited.

## Attempts to break it

On three real sites, a job started again for a load that had failed at a cut-off site. Another tester then replaced pinned rows at the late site, at another, or at both, or made the repeat with `--replace`.
In one run of each, the job waited for the repeat, and gave its pinned rows plus the late load's.

## Since then

[Provisional pins](../provisional-pins.md) replaced this fix. [Its tests changed](../changed-tests/provisional-pins.md) with it.
