# A third set of changes to the recorded check

No limit or seed was changed. The new clients come only with `--with tills`, `heir-tills` or `watch`.

## Two that let something pass which failed before

| What | Why it was wrong | Why it is as strict |
|---|---|---|
| The operator gets back the time in which it hashes or spoils files around a removal (`Operator.own_time`) | In seed 9200's first run that took 60 s of a removal's 90 s, during which braid had been asked for nothing | Only that time is given back, each span is recorded, and no more than 90 s are ever left. The drain and `remove` are timed as before. Other clients gain nothing |
| `removal_loses_no_copy` passes over a job that a status showed as unfinished after the removal | In seed 9303 a running job had a part at the site that left. It copied that part to another site, and only then finished. The judge had taken its files for an output | The status must have been asked for after the second look at the disks. `two_sites_at_success` judges that job's parts, on the nodes that stay. A test fails the same history without that status |

## The two allowances of [second-check.md](second-check.md)

- **A spoilt lot of a day that the check has sealed** is probed again. Its failure must hold nothing, so a job on that day and one on a whole day must both finish within 90 s. Another client's draws are used, so the old client's stay as they were.
  Runs seldom come here, so it was also played by hand, without faults, for each of the six spoilers: all twelve jobs finished.
- **A load that is refused at a site of two nodes, one of them full,** is still allowed. No promise says that such a load succeeds, and [M102](../bugs/M102.md) refuses it on purpose. But the allowance did hide something:
  the refusal was recorded under another name, so no judge asked whether later jobs waited for those rows. `refused_loads_hold_jobs` now does.

## Stricter

Each fails on a doctored history in `test_judge.py`.

| Judge | Now demands | Also seen to fail on |
|---|---|---|
| `nothing_stands_still` | No good job goes 90 s without finishing a batch or a group while later jobs of no higher priority, which need every site with input, begin and finish | a planted stall ([the journal](../independent-check.md#a-third-check-clocks-and-pins)) |
| `pinned_input`, `replacing_is_atomic`, `only_old_rows_expire` | A job that braid starts again by itself keeps what its first attempt had pinned. They went by the last attempt, which hid M323 | seeds 9303 and 9304 |
| `no_clock_misdates_a_job` | A job's time of submission is within five minutes of the true one | seeds 9200 and 9304 (M321) |
| `right_answers` | DuckDB's types, in every part | |
| `reports_are_true` | `wait` exits as its job did; an output has as many rows as its job says; no job waits for 15 s without a reason | |
| `repair_and_cleanup` | An output is on two nodes at each of two sites, and not only at two sites | |
| `nothing_outlives_the_lab` | No process of the lab is left 10 s after `lab down` | |
| `tills_follow_their_steps`, with `right_answers` and `whole_downloads` | See `--with tills` in [the check's README](../../check/README.md) | |

The tills' judges were wrong twice in their first runs, before they were committed. They failed a drop that was repeated after its success and then refused (seed 9303).
And they failed a job that was started again and had gained a later load (seed 9304). docs/sql.md allows such a start, so that job may now gain the load of its step, but may lose no row.

## Verdict of someone who changed none of them

- **The operator's own time was weaker, and has been mended.** It was wrong to charge a removal for the check's hashing. But the change stopped the patience of every client, though braid was serving those all along, so a stalled job could gain a minute or more.
  The reader of the change gave that time to the operator alone; `test_clients.py` demands that another client gains none.
- **`removal_loses_no_copy`** was wrong, since the files of a running job are no output. It is as strict for every job that was not seen unfinished after the removal.
- **The rest only adds demands.** `first_pinned_by` is never later than the time that it replaced, which narrows what each of its three judges allows. The new clients come last, and only with their flags, so no old client's draws change.

Seed 9330 was then played once on `6f2bb64b`, with this change and that of [the judge](third-fsql.md). Both of its removals ended, no client gave up, and `outdated_outputs_say_so` passed.
The seed failed in `failures_have_cause`: a job was started again, and failed, after a replacement that began once it was running. That looks like M326, but was not traced.

A second reader checked the mended patience against `995a5ec5`: every other client has exactly its old limit, and the operator gains only the recorded time in which the check hashes, spoils or surveys, and asks for no drain or removal.
