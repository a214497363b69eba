# M240: A drain waits for pinned rows that can never move, and does not say for which job

Kind: crash or hang
Status: fixed

## How it showed, and its cause

Found in an attempt to break [M1](M1.md). A site had lost a partition's only copy, and the operator dropped that partition so that the site could be drained. A long job had pinned it, though its filter left it out.
The drain then said for as long as that job lived that pinned rows "are still to be moved", and named neither the job nor a way out. The same befell the dropped rows of a site that is down, or whose link to its heir is.

## The fix

The drain names those jobs, and says that `braid retry` releases them (`membership/obstacles.go`). It also says if the link to the heir is down, as it did only for rows that a table still has.

These rows are a third kind that can have no copy at an heir, beside the two in [M1](M1.md). The drain does not go on without them by itself, since a copy that cannot be read now may come back ([M29](M29.md)), and the job may need it.

## What it cost

Nothing.

## The test

`TestADrainNamesTheJobWhosePinnedRowsCannotMove`, in `internal/serve/membership`. The words that it looks for were not there without the fix.

## Attempts to break it

An independent reader only read it. It changes what a drain says, and not what it waits for.

An independent tester then stopped a real site, dropped a partition that a long job had pinned there, and drained the site. The drain named the job and `braid retry`.
When the site was back, the drain ended while the job ran on, and the site could be removed. A lost copy was not tried, nor was the retry.
