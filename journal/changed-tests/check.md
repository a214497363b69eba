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

## An independent reader's verdict

The reader went through every changed line of the files that the check had at 99beb76, and played no seed. The entries are true.

- **Limits.** The patience is still 90 s, and no timeout, weight or length of an old fault has changed. Only under `--with` does each change of members get 90 s of its own, which the clients share.
- **Old seeds.** Without `--with` a seed has the same world, clients and weights of faults. Its clients make more calls: `status`, `forgo`, one more `get` in the long cut, and two drops of tables that do not exist.
  Some of these draw a site, so a client's later choices can differ from those at 99beb76, as they already did after any retry. An old seed is thus the same kind of run, and not the same calls.
- **The judge.** It has lost five excuses and gained five checks. It has gained one excuse for old requests, that of a repeat whose table was dropped or renamed, which is no wider than the fix of B9.
  A job that is marked as stranded, which only `--with two-sites` submits, need not end.

Two changes to the new `--with failed-loads` had no entry. Its cut lasts 33 s where it lasted 20, and a loader that is killed in it is now judged too, which is stricter. Each client has its own folders, so that none loads what another has spoilt.
