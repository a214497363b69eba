# M201: A listing of a store never ends if its pages come again under new tokens

Kind: crash or hang
Status: fixed

## How it showed, and its cause

An attempt on [M147](M147.md) found it, with a test server. That fix knew a page only by its token, but a store may give the same page a new token each time. Behind a proxy that drops the token, the listing went on and kept every page's files. So did one whose pages formed a longer circle.

## The fix

A listing fails once it has given over twice as many keys as it has distinct ones, so jobs wait and say why. That also covers the folder of an Iceberg or Delta table's log.

## What it cost

A listing keeps a set of its keys while it runs.

## The test

`TestAListingFailsIfItsKeysComeAgainAndAgain` in `internal/source/origin`, which failed without the fix.

## Attempts to break it

An independent reader only read it.
