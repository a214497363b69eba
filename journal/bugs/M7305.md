# M7305: A `MERGE` passes over a night that was refused, and that night is later applied on top of the next.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

Wrong rows in a SQL table. Plain use. Promise 70: "A statement that reads its own table, such as `MERGE`, fails if the previous night's one did", and "a retry is refused once a later night has changed a table that it reads" (docs/scheduling.md).

A folder has a query `stage` and a `MERGE` that reads it. On the second night `stage` is refused, since a table that it joins is missing just then, and so is the `MERGE`. The command exits with 3.
The third night exits with 0 and no warning, on a table that lacks the second. If the second is then repeated with its request id and `--retry`, it exits with 0 too, and puts its older values over the third night's.
If `stage` fails while it runs instead, the third night is stopped, as the manual says. A running total is stopped after a refused night too.

## The cause

A refused statement leaves no record, since it has no name for `recordRefusal` in `internal/serve/service/submit.go` to file it under. `refuseOutOfOrder` in `deferred.go` looks only at recorded jobs, and at later ones only if `j.Try() > 1`.
By reading, the same goes for a folder that is refused whole, for a typo or a parameter, and for a night whose command reached no node.

## The fix

A refused statement that reads its own table is recorded as a failed job, under a request id of its own, also if its whole folder was refused.
Its repeat is a new job that takes the refusal's turn (`Deferral.RefusedAt`), and fails if a later night has finished.
See [the order of nights](../order-of-nights.md).

It adds a stored field, and a write for each such refusal.
A night is still unknown if its command reached no node, if the statement's own file does not parse, or if it has neither a date nor a request id.

## The test

`check/bugs/M7305_merge_passes_over_a_night_that_was_refused.py`, and
`internal/serve/service/nights/testdata/refused.txtar`.
