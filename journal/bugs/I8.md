# I8: Some refusals are not recorded, so the name goes on giving last night's rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/analysts.md: "A submission that was refused counts as a failed job of its name." Five kinds reach the cluster, exit with 3 and leave no record: a deadline that has passed, a mistyped placement,
a malformed time zone, a program that is refused, and SQL of over 512 KiB. `braid get NAME` then gives last night's rows with exit code 0. Bad SQL, the control, gives an error.
A script that computes `--deadline` as the time left until the morning meets this on the night that it starts late; so does a generated list of ids that has grown.
Cause: `Submit` returns the errors of `specOf` and `programOf` before it reaches `recordRefusal` (internal/serve/service/submit.go:40, 44). A request that is too large never reaches the handler.
Fix: send both through `recordRefusal` if the name is valid; and have the client follow any refusal of a named job with a `ClientRefusal`, which also covers size and text that is not UTF-8.
Evidence: reproduced 2 of 2 times with I8_some_refusals_leave_the_old_rows.py.

## The fix

`Submit` has one way out for all refusals, and it records each that has a valid name. A request that no node can read, because it is too large or is not UTF-8, is followed by a short one that says so, in `client.Submit`.

## What it cost

Nothing.

## The test

`TestEveryRefusalBecomesItsNamesNewestJob` in `internal/serve/service`, which failed without the fix.

## Attempts to break it

An independent reader tried a missing parameter, an empty and a missing file, a long request id, a statement, two queries, a name in another case, an unused parameter, a refused upstream job and `braid sql --name`. Each was recorded.
A folder that was refused as a whole was not: one whose jobs read each other, or in which two files have one name. Its names went on giving last night's rows. Each now gets a refusal (`repeats.txtar`, which failed before).
