# M70: A job that reads an output or a made table waits for ever for a site that cannot dial out

Kind: crash or hang
Status: fixed

## How it showed, and its cause

Found by playing the fault of [I2](I2.md) against the job of [B7](B7.md). A job counts a site that can be dialled but cannot dial as dark, and gives it no work. But the choice of
where to read an output asked only whether the site could be reached. So the job chose that site, never turned to the second copy, and waited with "site a cannot connect to any other site".

## The fix

A pin and a reread take such a site for dark too (`isDark` in `driver/reread.go`).

## What it cost

Nothing.

## The test

`TestAnOutputIsNotReadAtASiteThatCannotDialOut` in `internal/run/driver`, and the reproduction. Both fail without the fix.

## Attempts to break it

An independent reader shut in the site of a named output's first copy, and submitted readers at once, after 6 s and after 12 s: directly, through a view, through another job, and as a join with itself. Those that had begun at that site
started again from the other copy. All four gave the right rows within 31 s, and the site answered again once it could dial out.
