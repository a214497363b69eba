# M161: A Postgres client that hangs up leaves its job running

Kind: crash or hang
Status: fixed

## How it showed, and its cause

psql was killed while its query waited for a late site. The job went on waiting, for rows that nobody could be given, and its session kept a megabyte of the user's budget. A tool that tries again adds one each time. Nothing read the connection while a job ran.

## The fix

While a query's job runs, the session watches its connection, and cancels the job when that ends (`wire.whileConnected`). A `CREATE TABLE` goes on, as it would in Postgres.
The end is seen late if it lies behind over 4 kB of further messages, and only by TCP's keep-alive if the client's machine has gone.

## What it cost

Nothing.

## The test

`TestAQuerysJobEndsWithItsConnection` in `internal/serve/pgwire`, which waited in vain without the fix.

## Attempts to break it

An independent reader had two sessions wait on the same query, and one hang up. Only its job was cancelled, and the other got its rows. A waiting `CREATE TABLE` whose client hung up made its table. A pipeline of twelve queries, 18 kB in all, gave each its own answer.
