# M124: Of two answers about one owner's files, the older can win, and dropped files then stay for a day

Kind: broken promise
Status: fixed

## How it showed, and its cause

Admitted in [independent-check.md](../independent-check.md). A lead's sweep and its review can ask the ledger about one owner at once, and `replica.Judged` kept whichever answer came last. An older answer keeps more, so nothing was lost, but the disk space came back only with the daily walk.

## The fix

A file stays only if both answers keep it. That is safe, because what any answer lets go may be deleted at any later time (`replica/audit.go`).

## What it cost

Nothing.

## The test

`TestAnOlderAnswerOfTheLedgerDoesNotUndoANewerOne`, in `internal/decide/replica`, which was seen to fail without the fix.

## Attempts to break it

An independent reader went through the fates of attempts and loads, those that [M1](M1.md) moves among them, by reading. None keeps a file that an earlier answer has let go.
