# I5: Running an old night again erases tonight's refusal, and the name then gives the old rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/analysts.md: "A submission that was refused counts as a failed job of its name", and a repeat "whose name a later job has taken" fails. Night 1 finishes. Night 2, with its own request id, is refused, and `get rollup` rightly exits with 3.
Then night 1's command runs again, as a backfill or a cleared task in a scheduler would. It exits with 0, the refusal vanishes from `braid jobs`, and `get rollup` gives night 1's rows with exit code 0. So would a query on that name.
It needs one refused night and one repeat by the same user, which is the usual case for a scheduler's token.
Cause: `describeRepeat` (internal/serve/service/outdated.go:42) forgets any single later refusal, as a mistake that was undone. `RecordRefusal` (internal/ledger/job_write.go:63) does not keep the refused request's id.
Likewise no refusal is recorded at all while the name's newest job has failed or was cancelled (internal/serve/service/submit.go:134), and `--retry` of that old night then gives the name its rows.
Fix: keep that id in the refusal's record, and forget it only for a repeat of the same id. Skip the write only if the newest job is itself a refusal.
Evidence: reproduced 2 of 2 times with I5_old_night_erases_tonights_refusal.py.

## The fix

A refusal's record says which job's request id it had, if any (`Job.Repeats`). Only a sound repeat of that job takes it back. A refusal is also recorded after a job that failed or was cancelled, and after a refusal that could be taken back.

## What it cost

A new field in a job's record, and a write for some refusals that had none.

## The test

`cmd/braid/testdata/repeats.txtar`, and `TestEveryRefusalBecomesItsNamesNewestJob` in `internal/serve/service`, which failed without the fix.

## Attempts to break it

An independent reader had night 1 fail and night 2 be refused, and then repeated night 1 with `--retry`. The repeat was refused, and the refusal stayed.
