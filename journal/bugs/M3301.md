# M3301: `braid forgo` is turned back for as long as other sites' loads keep failing

Kind: broken promise
Status: fixed

## Who found it

The recorded check, in seed 17002 ([how it was traced](../last-recorded-check.md)).

## How it showed

Three `braid forgo` commands on one table had no answer in 30 s, and a site's removal waited for one of them.

## The cause

A copy of a request must not forgo a failure that was recorded after it was sent. `Forgo` took the revision of the table's head for that of the failure, and every site's failures, repayments and forgoes write the head.
Each try first asks which loads are silent, which can take seconds. A try that is turned back is not logged, so the seed's logs agree with this and do not prove it.

## The fix

A forgo goes by the records of the loaders whose debts it strikes. It goes by the head only for a failure that has no other record, such as a removed site's.

## What is left

A forgo is still sent again if that same loader's debts change meanwhile, or if another command about that table and site overtakes it. The check's clients share one loader's name, and its draining site refused all their loads, so that may have played a part in the seed.
A seal despite a failure also goes by the head. Its tries do not wait for silent loads, and it was not seen to starve.

## What it cost

Nothing.

## The test

`TestOtherLoadersFailuresDoNotKeepTurningAForgoBack` in `internal/ledger`, which failed without the fix. It also demands that a later failure is still spared.
