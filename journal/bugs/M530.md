# M530: A late copy of `remove --force` takes a site that has been put back in service

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester found it on real processes behind a proxy, attacking [M343](M343.md). A forced removal was held up and interrupted, the drain was undone, and the site loaded rows. The request then arrived, and the site was gone.
A removal names no version, yet only its own refusal fenced it.

## The fix

A removal is turned back if it was sent without knowledge of the latest drain or change of settings, as those are themselves. A forced one is checked again in its writes (`service/late_copies.go`).

## What it cost

One more read of the ledger, and one more exchange with the node.

## The test

`TestARemovalOrRetryThatWasGivenUpUndoesNoLaterCommand` in `internal/node`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester delivered a held removal, with and without `--force`, after the site's drain had been undone and begun again through other sites, and a forced one after a dark site had come back and the operator had run `drain --undo`. The site stayed each time.
Sound removals took under a second while two clients kept adding users.
