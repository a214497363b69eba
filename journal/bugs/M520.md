# M520: A dbt model whose node dies between two statements fails, and keeps rows that its hook rejects

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M359](M359.md) found it. The node was killed after a model's `CREATE` and before its post-hook, and was back after 15 s. dbt failed at once and could not put the table back, so readers got the unchecked row.
The adapter read the session's settings before each statement, outside the loop that reconnects. The undoing of a model had its own way to connect, which gave up after three seconds.

## The fix

All that is sent for a statement is inside the loop. The settings are read after each statement and kept, so a new session gets those that the last one left. The undoing of a model goes through the same loop.

## What it cost

One more round trip for each of dbt's statements. A model with hooks whose nodes are gone for good waits five more minutes to put its table back.

## The test

`TestADbtModelWaitsForANodeThatDiesBetweenItsStatements` in `internal/serve/pgwire`, seen to fail without the fix.

## Attempts to break it

An independent tester ran twelve dbt models with hooks on three threads, twice, and restarted their one node eight times in each run, at random moments, with SIGTERM or SIGKILL. Each model whose hook accepted its rows had the new ones, and each of the others failed with its hook's error and kept the old. A time zone that a hook had set held throughout.
