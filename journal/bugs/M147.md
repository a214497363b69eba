# M147: A listing of a store never ends if a page leads to itself

Kind: crash or hang
Status: fixed

## How it showed, and its cause

An attempt on [F22](F22.md) found it. A cache that ignores the query gives the first page for the second, again and again. The listing went on, and kept each page's files.

## The fix

A page that gives the token it was asked with fails the listing, so jobs wait and say why.

## What it cost

Nothing.

## The test

`TestAListingFailsIfItsPagesDoNotLeadOn` in `internal/source/origin`, which failed without the fix.

## Attempts to break it

**An independent reader broke it** with pages that come again under new tokens. See [M201](M201.md).
