# B9: A repeated request passes off old rows after its view was corrected, or its table was dropped, renamed or remade as another kind

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/changed-tests.md (twelfth review: "No judge demands the refusal"). `03b6ff0` then narrowed promise 16 by "unless their whole table is gone"; docs/analysts.md still has the wide promise.
The gap is wider than that wording. A night is run again with its request id after `CREATE OR REPLACE VIEW`, after a table became a view (as dbt does it), after it was dropped and loaded
anew, or after it was replaced and then renamed. Each time the command exits with 0 without a warning, and the name gives the old rows. Correcting a view and rerunning the night is an everyday act.
The cause is that `findInput` (internal/serve/service/outdated.go:72) looks only at pins, passes over `ErrNotFound`, and `tableWasReplaced` (:101) is true only if the key now has another job.
Keep in the job's record the definitions that it looked up, as its submission already compares them, and refuse a repeat if any differs or is gone. Then restore the promise's wording.
Reproduced 2 of 2 times with B9_repeated_request_passes_off_old_rows.py.

## The fix

A repeat expands its job's SQL again, and is refused if the result or any created table differs, or if something is gone. Comparing meanings and not versions lets a script create the same views again before it reruns its night.
The same goes for the jobs whose outputs it read, for a loaded table that is gone, and for a name that a later job has taken. `braid sql --request-id` now refuses these too. Promise 16 has its first wording again.

## What it cost

A repeat that uses definitions is expanded once more. Some repeats that used to exit with 0 now need a new request id.

## The test

`cmd/braid/testdata/repeats.txtar`, which failed without the fix.

## Attempts to break it

An independent reader found one more way, by reading: the output that a job read is dropped, and a view or a table takes its name. Such a repeat is now refused. So is one whose table was dropped and loaded again.

`braid get NAME` warned if loaded rows had been replaced, but said nothing of a changed view. It now warns of that too,
at the cost of expanding the job's SQL again. `repeats.txtar` has both, and failed before.
A warning was not enough, so a repeat that is refused for a changed definition now counts as a failed job of its name ([M150](M150.md)).
