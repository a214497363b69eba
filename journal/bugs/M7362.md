# M7362: A resent upload that has made its table is told to take a new id, and then counts twice.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Wrong answer. One ordinary fault: the answer to a `COMMIT` is lost. "To retry safely, `SET braid.resend_id` ... to the same text before you send it again" (docs/clients.md). Promise 71: "A message resent with its `braid.resend_id` takes effect once."

`BEGIN; CREATE TABLE IF NOT EXISTS parcels ...; INSERT ...; COMMIT` takes effect, and is sent again unchanged under the same id. The resend fails with 42000: the id "was first used ... with other SQL or parameters; give this request an id of its own".
That is a definite failure, and false. A client that does as it says has the rows twice.
The same error comes for `DROP TABLE IF EXISTS; CREATE TABLE; INSERT` of a new table, and for any transaction with `INSERT ... VALUES (now())`.

A resend with a plain `CREATE TABLE` says in words that the outcome is unknown, but has the code 42P07 and not 58000.

## The cause

`change.statement` in `internal/serve/pgwire/change.go` takes the resend's digest from the statement that it has built, and not from what the client sent. The first try builds `CREATE TABLE ... AS`, and the second, which finds the table, `INSERT INTO`.
`upload.digest` likewise hashes values after they have been computed. And the error that `unlessSentBefore` wraps keeps its own code.

## The fix

A transaction's digest is of the statements and the data of `COPY` as the client sent them. Every unknown outcome has the code 58000.

## What it cost

A transaction that is resent across the upgrade is refused.

## The test

`check/bugs/M7362_resent_upload_that_made_its_table_is_told_to_take_a_new_id.py`.
