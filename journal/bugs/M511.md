# M511: CRCs are ignored after a column's first page without one

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M360](M360.md) found it, with a legal file that was edited by hand. A flipped bit was loaded, since the check of a column ended at the first page that had no CRC.

## The fix

Such a page is skipped, and the check goes on (`hasBadPage` in `kernel/pages.go`).

## What it cost

Every page's header is now read in a file without CRCs too, though not the page itself. That was not timed.

## The test

`TestACRCIsCheckedAfterAPageWithoutOne` in `internal/kernel`, which failed when the check ended at such a page. The tester's script then passed.

## Attempts to break it

An independent tester loaded eight sound files from pyarrow with very small pages, with and without CRCs, in both page versions, plain and compressed. All gave the right sum. Of 40 copies with CRCs and one flipped bit, 38 were refused and two gave the same rows.
No file that mixes pages with and without CRCs was tried.
