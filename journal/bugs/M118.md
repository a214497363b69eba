# M118: A command that waits in vain for a site's loads sometimes names a timeout, and not the reason

Kind: broken promise
Status: fixed

## How it showed, and its cause

`TestAFullLedgerRefusesOnlyNewWorkAndRecovers` failed once in a full run. `braid forgo` said "context deadline exceeded", where it should say that a load has yet to reach the ledger.
`outbox.Flush` asks until its time is up and reported its last try's error. If the deadline fell within that try, the error was the deadline's own.

## The fix

Once the site has said that it keeps a load, that stays the reason. The test that failed is unchanged.

## What it cost

Nothing.

## The test

`TestFlushGivesItsReasonThoughItsLastTryIsCutShort`, which was seen to fail without the fix.

## Attempts to break it

An independent tester read the change, and ran `forgo` three times at a real site that kept a failed load's notice while most voters were down. It blamed the ledger each time, which was true, and succeeded once they were back.
A full ledger, which is the case above, was not tried.
