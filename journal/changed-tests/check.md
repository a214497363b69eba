# Changes to the recorded check

No limit, timing or seed was changed. The further requests and faults are behind `--with`.

## The judge is stricter

| What | Why it was wrong | Now |
|---|---|---|
| `late_sites` excused a site from the first call to drain it | A job could finish without that site's day (A2) | Only a seal or a removal excuses it |
| `failures_have_cause` excused a refused load at a site whose drain had been undone | Such a site is in service | Excused only while a drain may be in force |
| `failed_loads_stop_seals` excused a loader that said it could not record its failure | A seal passed over missing rows (B3) | No excuse. `test_only_a_loader_that_says_so_excuses_such_a_seal` expected it, and its successor expects the violation |
| `failures_have_cause` excused any failure of a reader of an output, if any disk was harmed meanwhile | It hid B6 | No excuse |
| `reads_without_the_ledger` allowed a plain `get` of an id without the ledger after 50 s, and `--long-cut` demanded it | It served dropped outputs (B10) | That is a violation, and the cut-off site must serve the id under `--unconfirmed`. One case of `test_dropped_output_only_on_request` changed with it |

## The check follows fixes that make braid refuse or wait more

| What | Why | Why it is as strict |
|---|---|---|
| A client runs `braid forgo` after a bad file, and after a load that a drain or a seal refused | Such a load now holds jobs on any table, for good | It names that one partition at that one site. No judge takes a `forgo` as an excuse in those tables |
| A client that waits does so too for a killed load that nobody repeats, once the job's status advises it | The same | The same. Any other hold still ends in "patience ran out" |
| A wait that times out is followed by `braid status` | `nothing_starves` must tell a running job from a waiting one | It only adds sightings, which narrow what the other judges allow |
| A repeated request may be refused as having read dropped rows, if a statement dropped or renamed its table between the first try and this one | That refusal is the fix of B9 | Without such a statement it is still a violation |

## The planner of faults

Hashes of files are remembered until a file changes. Under `--only corrupt`, when no whole node may rot, those files of one node rot that have a sound copy elsewhere. Seed 6003 stalled for want of both.
