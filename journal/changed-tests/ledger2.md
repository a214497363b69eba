# Tests changed after the attempts to break the ledger's fixes

- `H8_two_sites_lose_one.py` has one more demand, that a statement is not confirmed at a site that is cut off. Its load, its cut and its old demands are unchanged. See [ledger.md](ledger.md).
- `TestALateCopyOfARequestUndoesNoLaterOne` now shares its body with a test in which the client gives up. It does and expects what it did.
- `TestAnAnsweredCallChangesNothingMore` and `TestALateCopyOfADrainDoesNotOutdoItsUndo` build a `ledger.Call` in place of `ledger.CallOf`, and expect what they did.

An independent reader compared these with the commits. Each is true, and H8's script is stricter.

One change had no entry. `TestALateCopyOfADrainDoesNotBeginItAgain` (`internal/node`), which came with these fixes, was rewritten as `TestALateCopyOfAnAttachDoesNotBringTheRowsBack`.
So a late drain is no longer tested through a real client. `TestALateCopyOfADrainDoesNotOutdoItsUndo` still tests it within `internal/serve/membership`. No test of 99beb76 is affected.
