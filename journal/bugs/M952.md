# M952: A call that crashes its child is not blamed on a busy machine

Kind: broken promise
Status: fixed

## How it showed, and its cause

`TestOnlyACallsOwnFaultIsABreakdown` failed once in CI at `d195d9b5`, when more packages ran at once than before. The child had aborted, and the error was a plain crash and no breakdown.
The parent closed the pipe of replies as soon as it had reaped the child. If its reader had not run yet, the reply that the call had begun was lost. That code is as it was at 571efa79.

## The fix

The replies of a child that died by itself stay readable for two seconds. Those of one that the parent has killed are closed at once, as before.

## The test

`TestTheRepliesOfAChildThatCrashedCanStillBeRead` in `internal/kernel` reads only after the child is reaped. The test that failed is unchanged.
