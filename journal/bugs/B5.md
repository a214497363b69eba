# B5: A late copy of a request brings back a revoked user, a corrected retention policy or a dropped seal

Kind: security
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/client.md ("A seal, a declaration and a change of user are not aimed. A late copy could repeat one after its undoing"). client/client.go says "Every call is safe to repeat".
The first try of `user add eve` is held up, the client repeats it, and eve is revoked. The first try then arrives, and her administrator's token works again.
In the same way a mistyped `retain --days 9` came back after it was corrected to 90, which later deletes rows, and a seal came back on a half-reloaded day. `forgo`, `declare`, `policy`, `user cap` and `drain` are unaimed too.
It is unlikely: the request must arrive before the news that its client has gone. With a node that was merely paused it did not happen in 6 tries.
The causes are `Gate.Set` (internal/serve/auth, a plain put), `Ledger.Retain` and `Ledger.seal`. Have each such request carry the revision that its client read first, as drops do, or an id that the ledger remembers.
Reproduced 2 of 2 times with go/internal/node/bug_B5_test.go, which delays the bytes.

## The fix

The client gives all tries at a call one random id. Before the service answers a change that is not aimed at a version, it records that id in the ledger, and every
write for such a request is guarded by the record's absence (`ledger/call.go`, `service/late_copies.go`). That covers users, caps, names, policies, `declare`, `retain`,
`seal`, `forgo`, `revert`, `attach`, `detach` and `lost`, whether the answer was yes or no. The newest 4,096 ids are kept. For `drain`, see [I6](I6.md).

## What it cost

One more write to the ledger for each such command, a header, and a key prefix.

## The test

`TestALateCopyOfARequestUndoesNoLaterOne`, which was the reproduction, and `TestAnAnsweredCallChangesNothingMore`. Both failed without the fix.

## Attempts to break it

An independent reader broke it in two ways, and both are fixed.

- A try whose client had **given up** still applied after a later command: a revoked token worked again. The same held for a retention of 9 days that had been corrected to 90.
- An `attach` is written by the site's lead, outside the fence. A late copy of an **answered** one attached the table again after `detach`.

The ledger now notes the latest call about each table, each site's part of a table, and the settings. A drop of rows counts as one. A try that was sent without knowledge of that call is turned back, before any work and again in
each write. A client that is still there sends it again. That costs two more reads of the ledger and one more exchange with the node for each such command, a header, and one more write for a drop of rows.
`TestARequestThatArrivesAfterItsClientGaveUpUndoesNoLaterOne`, `TestALateCopyOfAnAttachDoesNotBringTheRowsBack` and `TestACallThatWasNeverAnsweredUndoesNoLaterOne` failed without it.
For a late `seal` or `forgo` that meets a load, see [M131](M131.md).
