# M657: Two downloads into one prefix leave parts of both under `_SUCCESS`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the input formats and stores found it on real processes. Two runs of `braid get` both found the prefix empty, and each claimed its parts' keys in parallel.
The one that lost part 0 gave up its other uploads. Those had landed unconfirmed, so it did not remove them, and the winner wrote the marker over both.

## The fix

The first part is written alone, as the claim on the prefix, and is removed last. Before it writes the marker, `PutFolder` lists the prefix again and fails if any object is not its own.

## What it cost

A download into a store takes one more listing, and its other parts wait for the first. As before, two writers at once are kept apart only by a store that heeds `If-None-Match`.

## The test

`TestAFolderIsNotMixedWithAnotherWritersParts` in `internal/source/origin` failed without the fix. The tester's script then passed, once its store no longer held up the second listing to wait for the other writer's.

## Attempts to break it

A tester who did not write the fix read it, and ran the case once against a small store of its own, changed so that only listings of an empty prefix wait for each other. One download succeeded, and only its part was left. Lone downloads to prefixes with a last or a doubled slash succeeded. No real store was tried.
