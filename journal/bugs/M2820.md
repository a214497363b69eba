# M2820: A prepared write that is sent again under its `braid.resend_id` is refused though it took effect, and the error's advice doubles its rows

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

A psycopg client runs one `INSERT` in a loop, so that the driver prepares it. One row has JSON in a text column, and a later one has NULL. That later statement is sent again on a new connection, with the same id, SQL and values.
It fails with the code 42000: "the request id ... was first used for job ..., with other SQL or parameters; give this request an id of its own". That code tells the client that nothing has changed, and following the advice adds the row a second time.
It showed in every run. The same resend succeeds if the first connection had not prepared the statement.

## The promise

After a lost connection, "set the same id and send the message again, on any connection. Each statement takes effect once" (docs/clients.md, promise 19f).

## The cause

`withValues` (pgwire/statement.go) writes the parameters into the SQL, and `checkRepeat` compares that text. But the text depends on the statement's past. Once `st.inferred` is set, by a description or by any earlier value that needed a type, a NULL becomes `NULL::VARCHAR` and a string becomes `'2027-01-04'::DATE`. On a new connection they are `NULL` and `'2027-01-04'`.
`withExactLiterals` also depends on the columns' types, which can change between the tries.

## The fix

A write that has an id carries a digest of the statement as the client sent it, with the values that a new connection would write. The job keeps that, and a repeat with the same digest gives the first job.

## What it cost

The record of such a job has 64 bytes more.

## The test

`TestParametersKeepTheirMeaning` also checks that other values are still refused. `check/bugs/M2820_resent_prepared_write_is_refused_as_other_sql.py` plays it on real processes.
