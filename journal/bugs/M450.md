# M450: `braid sql --name` leaves its name's old rows in place when the client refuses the query

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A reviewer of the code suspected it, and the engineer who fixed it confirmed it. `braid sql --name report` with an empty `--param`, a missing file, a bad line of settings or a bad `--format` failed, and `report` went on giving the run before's rows to `get` and to other jobs.
`braid submit` tells the cluster of such a refusal, and `braid sql` did not.

## The fix

It now does, unless the query is an EXPLAIN, which would not have run under the name.

## What it cost

As with `submit`, the name has no output after such a mistake until its job is run again.

## The test

`TestOrdinaryMistakesGiveNoWrongAnswer` in `cmd/braid`, case "a named query that the client refuses", seen to fail without the fix.

## Attempts to break it

An independent tester tried sixteen command lines of `braid sql --name` on a real node. Bad parameters, SQL, formats, zones and files left the name without an output, an EXPLAIN left it alone, and a table of that name was unharmed. A command line that cannot be parsed at all, with an unknown flag, a bad `--deadline` or two queries, exits 2 and still leaves the old rows.
