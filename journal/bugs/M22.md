# M22: A late copy of a request to drain outdoes its undo

Kind: broken promise
Status: fixed

## How it showed, and its cause

Found while fixing [I6](I6.md). A copy of the request that was held up began the drain again.

## The fix

See [I6](I6.md).

## What it cost

One more write for that request.

## The test

`TestALateCopyOfADrainDoesNotOutdoItsUndo`, in `internal/serve/membership`.

## Attempts to break it

An independent reader drained a node of a real cluster and undid that, after which `braid remove` was refused. No late copy was sent. See also [the change to its tests](../changed-tests/ledger2.md).
