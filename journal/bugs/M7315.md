# M7315: A second folder's `DELETE` hides a failed night from the next night's `MERGE`.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

Wrong rows in a SQL table, with exit code 0 and no warning. Plain use. Promise 70: "A statement that reads its own table, such as `MERGE`, fails if the previous night's one did" (docs/scheduling.md).

Each night a user submits a folder with a `MERGE`, and then a second folder that deletes the table's old rows, both with `--param day=...`. Night 1's `MERGE` fails, and its `DELETE` finishes.
Night 2's `MERGE` then finishes too, on a table that lacks night 1. Without the second folder it fails, and names night 1's job.

## The cause

`refuseOutOfOrder` in `internal/serve/service/deferred.go` looks only at the newest job for which `BuildsOnWrite` holds. The `DELETE` is such a job. It was itself let past the failed `MERGE`, since both have the same `Night`.

## The fix

`NeighboursOf` looks at all such statements of the last night.
One that has failed counts unless its file has since finished for that night, under another request id.
It reads the history one night further back.

The failed `MERGE` cannot be retried after that `DELETE`, as before.
Its error says to run it with `braid sql`, and the next night then needs `--any-dates`.

## The test

`check/bugs/M7315_second_folder_hides_a_failed_night_from_the_next_merge.py`.
