# M2641: `braid jobs --stale` does not list a statement that has no files and has left the history

Kind: other promise
Status: a limit

## How it showed, and its cause

The engineer who fixed [M2206](M2206.md) found that this is left. Staleness is judged by a statement's SQL and its pin, which are in its job's record.
If its rows have been compacted, or it wrote none, that record goes after the policy's `history`, which is 30 days by default. Rows that come later than that are not reported.
The same holds once its table has had 1,024 later statements.

## What was considered

Keeping those records for as long as their work stands would let the ledger grow with every statement, which compaction is there to prevent. It was not built.
Raise `history` if rows can come that late.

## The test

`check/bugs/M2641_statement_beyond_the_history_is_not_listed_as_stale.py` shows it, and is expected to fail.
