# M7003: A node that cannot write beside its certificates goes on voting, and could later pass for current on an old disk.

Kind: lost data
Status: fixed

## Who found it

The review of the known limits, which listed it as N705.

## How it showed

By reading, and in a test. The node logged one warning, and its member went on acknowledging writes of which its files beside the certificates had no trace.

## The cause

A failed write of the mark or of the position was passed over.

## The fix

Such a write now stops the member before it acknowledges anything, as a failed write to its log does. It tries again until the folder can be written, and the other voters replace it meanwhile.

A site of one node cannot load while that folder is read-only, and a node whose folder is always read-only can no longer vote.

## The test

`TestAMemberThatCannotWriteItsMemoLosesItsVote` in internal/ledger/voter.
