# M2230: The repeat of an INSERT that has finished exits with 1, and advises a step that doubles its rows

Kind: other promise
Status: fixed

## Who found it

The tester of the clients found it.

## How it showed

`braid sql --request-id night "INSERT INTO daily FROM staged"` finishes. `staged` is built again, and a scheduler repeats the command.
It exits with 1: "the request id night belongs to job ..., which read rows of staged that have been replaced since; to run it again, use a new request id".
Nothing says that the first rows are in `daily`, and the new id adds them a second time. The repeat of an `INSERT` that finished as partial gives the same advice. It showed every time.
A Postgres client that resends with `braid.resend_id` is rightly told that its statement succeeded.

## The promise

With a request id a write happens once (promise 19f), and one that fails changes nothing (19g). The refusal is documented, but docs/known-issues.md asks of a refusal that it "names a remedy that works".

## The cause

A repeated write gets the message of a repeated query. A query that runs again replaces its output, whereas an `INSERT`, an `UPDATE` or a `MERGE` applies twice.

## The proposed fix

For a finished write, say that it has taken effect, name its table, and advise removing its rows before it is run under a new id. Or succeed with a warning. Correct "Use a new id to compute it again" in docs/scheduling.md too.

## The fix

The error says that the statement has changed its table, and to undo that before it is run under a new id.

## What it cost

Nothing.

## The test

`check/bugs/M2230_repeat_of_a_finished_insert_advises_doubling_it.py`, which shows the bug without the fix.
