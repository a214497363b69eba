# M2247: Without a quorum, `braid backup` takes a minute whatever its `--patience`

Kind: other promise
Status: fixed

## Who found it

The tester of the operator's tools, from a lead of two earlier testers.

## How it showed

Two of three voters are killed. `braid backup FILE --patience 3s` exits with 5 after 60 s, and says that "no node could answer for 3s". It showed in both tries. No data is at risk.

## The promise

docs/commands.md says that `--patience` is how long a command keeps trying while no node answers.

## The cause

`Voter.current` in ledger/voter/backup.go tries for a fixed minute, and the client waits for that call to end before it looks at its patience.

## The proposed fix

Give that search the limit which other calls have for the ledger. The client tries again for as long as its patience lasts.

## The fix

The fix of [X1](X1.md) first made this worse: a backup began with a write that had no limit, and so never ended. This script showed that. The write now has 15 s, as other calls have. A quorum that is lost in the middle of a backup still holds it until that returns.

## What it cost

Nothing.

## The test

`check/bugs/M2247_backup_without_a_quorum_ignores_its_patience.py`, which shows the bug without the fix.
