# The recorded check under the five rules

The author of this page wrote none of the rules. It judges what their authors changed in `check/*.py` after 571efa79, and lists its own changes.

## The authors' changes

They changed three things in the clients, and no judge. None draws a random number, so a seed keeps its draws.

| Change | The rule that demands it | Verdict |
|---|---|---|
| `change_files` repeats `braid attach` after it deletes a file | [Attaching](../../docs/attaching.md): jobs wait for deleted rows | Sound. `pinned_input` still takes the rows for gone at the deletion, so a later job that has them fails the run. Nothing checks that jobs wait until the `attach`. |
| `spoil` forgoes the day after it has deleted `row.csv` or `cut.csv.gz` | [Reloading](../../docs/loading.md#recover-from-a-failed-load): a deleted file is still owed | Sound. The `forgo` comes after the load and is not recorded as giving up the lot, so the held job must still have it. That a repeat alone releases a job is still tried by the four other spoilers, by `cut_off`, and by killed loaders. |
| `offer_loaded` forgoes after a refused copy, if an earlier try broke off | The same page: a refusal pays nothing | Sound. After a single refusal it does not forgo, so a refused copy that holds jobs still fails the run. |

## The judges

No judge was loosened. Three saw less without having changed, since a job on a provisional pin is reported as `waiting`.

- `nothing_starves` and `nothing_stands_still` looked only at `running`. They use `Job.at_work`, which also counts a waiting job once a status of that attempt has had stages, or has waited for a site's answer.
  A job on the tables that never change counts from its submission. That is a little stricter than before, as it includes time in the queue.
  `test_a_job_starves_on_a_provisional_pin` and `test_a_job_stands_still_on_a_provisional_pin` fail with the earlier judges.
  One gap is left: a job on a changing table counts from its first such status, where it had counted from the answer to its submission. That is usually 6 s later.
- `pinned_by` and `first_pinned_by` are the first reply that says `running`, which comes later than it did. So the judges of input accept rows from a longer time.
  [Waiting](../../docs/waiting.md) demands that, since a provisional pin may be dropped.

The same page lets a running job fail for the delayed notice of a site that it did not wait for. `failures_have_cause` has no excuse for that, and was given none.

## One more change to a client

A loader that breaks off in its search owes every partition of its folder, and a repeat that fails pays nothing. `try_to_slip_past` then demanded that a job on another day should run, which the rule forbids.
That is the likely cause of the untraced failure of seed 9615. So the loads of `cargo` name their loader. If a spoilt load took several tries, the client forgoes that loader's debts and fails once more, before it records the lot as owed.
It forgoes in the same way after a draining site has refused a repeat. Every demand on the jobs stays. The other tables still use the default name.

## A wait that no client ends

A killed loader's notice of its search may be delivered after its repeat has succeeded. It then holds that partition until the loader runs again.
The clients do not repeat a load that has succeeded, since that would also hide a repeat that fails to pay. If it happens, `work_goes_on` fails the run, and the history will show it.

## An independent reader's verdict on this page's own changes (a model's)

`Job.at_work` is true of every sighting that was `running`, so the two judges see all that they would have seen without it. The gap that is named above remains.
A spoilt load is forgone only before the one try that is then recorded as owed, so the demands on jobs that may read it stay.
