# Changed fault tests

**Problem.** A fault test that is changed must stay as strict. Someone who changed none of them read the changes since `723b2ec`, and one from before.

| Change | Verdict | Now |
|---|---|---|
| The simulator empties the shelves before it looks for leftovers (`2f326c0`) | **Weaker.** Anything might lie on a shelf. A planted lead that shelved its map files too passed all of 187 seeds | First only a finished job's wholes may stay, as the query defines them, and then nothing, within the same 30 s (`8f051d4`). The planted bug fails 152 of those seeds. The real lead passes all 1,875 |
| It submits some jobs again; adds cramped, hasty and crowded seeds (`8b39a6e`), uplinks and heads | Stricter. No limit changed, and the first 1,000 seeds remain, though some now draw other storms | |
| The hasty worlds' maps were 20 times slower in a draft, which overran the four minutes; they now take half a second (`f5e7e89`) | Accepted: the draft asked too much. Rebuilt from its description, it overran in 13 of 500 seeds, but all ended, with right answers. In 3, a task stayed 40 times slower after its node was cured, which is the model's doing. In the other 10, one node was mapping for 71 to 95% of the run. Whether each of those maps was needed was not checked | |
| The test of scratch excuses a remap after an early layout (`291392e`) | **Weaker.** One missed range excused any remap in that seed. The remap itself is by design: without the excuse, seed 6 maps 3 batches again | A remap must follow the miss, and there may be no more of them than batches. All seeds also run without the early start, and so with no excuse (`8f051d4`). Discarding too soon fails it |
| `spread.py`'s faults were moved earlier, after a run that passed | Stricter, in that all now land. **Weaker,** in that the last node was back at 61 s of 174 s, so none was struck in the second half | The same ten are struck again from 90 s to 126 s (`e9a4213`). No bug was planted: that needs the machines |
| `place`, flapping | Restored by [a new test](flapping.md), in which no group may move. The old one is unchanged | |
| `place`, several drivers | **Not restored.** Its first limit was never committed, and 1.2 is fitted to the code. Two meshes in ten stay at 1.05 and 1.13 of the optimum | It plays all ten, and eight must be within 1.03 (`e9a4213`). The slow settling remains a miss |
| `check/` | As strict, or stricter: input must be pinned sooner, and refused loads need a cause. Its new excuses are for new events only, such as a removed node's exit or a file that changes under a job. No disk is destroyed at the moment that a member is added or removed | |
| `FuzzPeers`, and the fixtures of `wan`, `ledger` and `service` | As strict: code moved, or signatures changed | |

`internal/lab/chaos`, `bench/faults.py` and `bench/power.py` did not change.

## A second review, by someone who wrote none of the above

| Change | Verdict | Now |
|---|---|---|
| `8f051d4` | Stricter, by reading. Both tidyings share the one 30 s, and a remap without an earlier miss fails at once. The limit on remaps is a total, not one for each batch | |
| `e9a4213` | Stricter, by reading. Eight of ten within 1.03 implies the old three of five. The second wave changes no draw, and starts after the first is cured | |
| `check/judge.py` since `723b2ec` | **Weaker** than the table above says: two new excuses reached the old daily jobs. Even a *refused* `remove` excused finishing before that site's seal, and its nodes' exits. A load that went unanswered and was then refused could be in the output, if its site was drained at any later time. The other excuses are for new queries only | A refused removal excuses nothing, and a lot is in doubt only if a call for it ended after its site began to leave (`678ab33`). Two doctored histories fool the old judge and not the new. Ten kept runs are judged as before on these points |
| `check/faults.py` since `723b2ec` | As strict while the members stay the same. In a drain, a leaving voter counts as lost already, so fewer disks may go; but the heir's may go as input arrives. A round that meets a change of members destroys nothing, yet counts. The ten runs still landed 41 to 49 faults each, of which 9 to 15 destroyed data | |
| No heads where keys recur (`2c3af94`) | As strict. A head arrives early in 63 of the 250 hasty seeds, and in 72 without the rule. With heads off, `TestChaos` fails on two marks. In one logged run, `TestSkewOverfillsNoGroup` still laid out early with three heads, and then again | |

**Left open.** The skew test does not assert that it laid out early. No test is aimed at `keysRecur` itself, and sampling noise alone
brought it to 0.19 of its 0.25 there, where no key recurs: it may sometimes withhold heads that would pay.

## A third review, by someone who wrote none of the above

| Change | Verdict |
|---|---|
| `678ab33`, in `check/judge.py` and `check/history.py` | **Stricter.** Both edits only shrink a set of excuses. The removals that excuse a missing seal or a node's exit are the old ones less those refused. The lots in doubt are the old ones less those whose calls all ended before their site began to leave; a lot is loaded at one site only, so none is added. No limit, workload or draw changed. Its two new tests fail on the judge from before it, and pass on its own |

**Left open.** A drain that is undone still excuses that site's refused loads for the rest of the run, as it did before.

## A fourth review, of the changes since `0b97537`, by someone who made none of them

| Change | Verdict |
|---|---|
| `TestASlightlyLongerRouteDoesNotStarveALink` (`3c21f99`), whose limit had once been lowered from 55% to 45% to make it pass | **Stricter.** It asks for 80%, on all its old routes and more, for twice as long. The model asks [the pacer](pacing.md) when a ping is due, as a link does. Without the pause it fails |
| `TestANodeThatCannotReachItsLeadDoesNotRivalIt` (`dc701c9`) | **Stricter.** It also heals the cut, and the site must settle. Without [the fix](site-leads.md) it fails |
| Seed 1002092839 (`dfca528`) | The system changed, and not the test. The seed fails on `0b97537`, and passes with the same limit |
| The moves in `sim` (`f724974`, `acfe15b`) | As strict. No limit or check changed, and 50 seeds of all four kinds tell the same stories, byte for byte, before and after |
| Some of `sim`'s samples have a hot key (`58ad84d`) | As strict. Those seeds tell other stories, but the 1,875 still reach every mark about as often, and one more is required |
| `place` solves each problem of a flapping link once (`99921ae`) | As strict. An answer is kept under the whole problem, and seeds and limits are the same |
| The transcripts' harnesses in `job` and `lead` | Stricter. They print more, and no old transcript was rewritten |
| `check/` (`b419e79`) | Stricter. The old clients keep their draws and limits. The excuses for reads without the ledger reach only the new "fetch", never a "get" |
| The tests of a lead's turns skip their first minute, for the probes (`58ad84d`) | **Weaker** than need be: the tests of priority and of crowded disks skipped it too, and pass without. Now only the two that probes disturb do |

Also tried: with every batch taken for late at once, the tests in `wan_test.go` pass under `-race`; and 3,750 new seeds of the simulator (`-first 7000000 -seeds 2000`) pass.

## A fifth review, of the changes from `36a4672` to `9bfd543`, by someone who made none of them

It covers every change to a file that existed in `internal/node`'s tests, `internal/lab`, `internal/sim`, the tests of `service` and `keep`, and `check/`,
whether or not its author listed it. No `faults_test.go` changed. Verdicts are by reading, unless they give a figure.

| Change | Verdict |
|---|---|
| `TestHogs` draws no long task for a slowed node that is alone at its site (`a313b4e`) | **Weaker** than need be. Seed 4201 did fail by the test's own fault, with one task longer than the whole limit. But the change removed every such long task. With a cap of 3 s in its place, seed 4201 and the default 200 pass, and `487f821` does that |
| A prediction excuses any job that "does not fit" (`0d1fade`, not listed) | **Weaker.** The predictor's older tests have disks without limit, so that failure was a violation there, and now only shortens the night. `b95cb02` excuses it only where some disk is limited |
| The simulator's limited disks (`a5360fc`), runaways (`4f403b8`) and hogs (`8161bbd`) | As strict. The old seeds and limits remain, and six more marks must be reached. The two new excuses reach only a job that set a limit, or the one that was made too large. The crowded seeds say "1 MiB free" in place of a flag that is gone. The new seeds give each job twice its peak, so they show less than "fits alone" |
| A cancelled task with over a minute left always stops in the simulator (`02f30e1`, not listed) | As strict. Hogs need it, and none of the 690 cancels in 387 of `TestChaos`'s seeds takes that branch |
| `lab chaos` has a client of bad jobs (`057983f`) | As strict, with more load. It has its own random stream, and its jobs never count as progress. One of them may be the job that reaches a crash point, so slightly fewer good jobs meet one |
| A driver's panic is looked for in the logs (`8755204`) | As strict. It used to kill the node. The independent check lacked this, and now has it |
| `labtest.Load` and the lab pass `--append`; the lab declares dated tables `--irregular` (the second was not listed) | As strict for faults: the same rows are loaded, and a repeat of a path still adds nothing. But no scenario now meets the wait for late sites |
| `TestGetPassesOverADarkSiteADeadNodeAndACorruptCopy` submits no second job | As strict. Its faults are the same, and a new test has the name's new rule |
| The test of a cheap scan has a slower large job, which it cancels (`ce33724`, not listed; the test is new) | Accepted. The scan has longer to pass, but the large job now still maps meanwhile, which is what held scans up. That job's end was never asserted |
| `TestASmallJobDoesNotWaitForALongTask` plays 9 s in place of 60 | Shorter, for a reason: after 10 s the long task gives up its slot. It still demands a task beside the slot in every second. Not a fault test |
| The tests of crowded disks in `lead` and `site` are gone | Their mechanism is gone, and `lead/admission_test.go` tests its successor |
| `TestMetrics`, `jobs.txtar`, `seals.txtar`, and the tests of loads in `service` and `attach` | They follow behaviour that was changed on purpose. No limit or timing changed |
| `check/`: infinite sums, and a name for each lot's files | Stricter, and as strict |
| `keep_test.go`, `security_test.go`, `thief_test.go`, `fuzz_test.go` | As strict: signatures changed, and two more requests are fuzzed |

The reviewer changed the check's own expectations of names and request ids, as [its journal](independent-check.md#the-fourth-round-corrections-late-sites-and-bad-jobs) says, and cannot review that.

## A sixth review, of `check/` since `36a4672` and of all fault tests since `9bfd543`, by someone who changed none of them

Twelve doctored histories and a sound one were given to the judge of `36a4672` and to that of `4e94c8b`. The old judge passes one that it should not, and the new one five.

| Change | Verdict | The strict form |
|---|---|---|
| A name means its newest job (`43e501c`) | As strict for `--last-finished`, and stricter without it. Both judges catch a stale output, a name that passes back, and the refusal of a kept output. Only the new one catches an old output while a newer job runs | |
| A job with an unknown request id is taken for a refusal (`43e501c`) | **Weaker.** Such a job used to stop the judge. Now it is examined only if it fails or is cancelled, so a job that nobody submitted, or a refused one that runs all the same, passes | `one_job_a_request` demands that every sighting of a refusal is "failed" |
| A reused request id must be refused (`43e501c`) | Stricter on exit code 0. **Weaker** on 3: any refusal passes, even "no such table" | The error must say "was first used for" |
| A name may be refused as "failed" after a reused id (`8f0b668`) | **Weaker.** Any error with that word passes, even one that says that the finished job has failed | The error must say "job X has no output, since it is failed", of an X that the history does not know. A known X is left to the general rule |
| `read_name` makes a plain `get` before each `--last-finished` (`43e501c`) | Accepted. It reads names more often in all, but by the calls' times in three kept runs, about a third less often under the old rules | A client of its own for the plain `get` would restore that |
| The new clients and judges (`afd1fa3`, `b0d02db`), and debug logs (`aee8352`) | Stricter. The 90 s, the number of faults and the storm's draws are the same, and the new excuses reach only new queries. A cancel must now precede its effect. The main client and `fumble` draw more numbers than before, so an old seed may lose another site, with the same odds | |

With the three strict forms, a copy of the judge fails all twelve histories and passes the sound one and its own 68 tests. Its rules for names and request ids find nothing in the kept runs 1441, 1461 and 1492.

## A seventh review, of the changes from `9bfd543` to `e1d177c`, by someone who made none of them

It covers every changed or removed line in tests, transcripts, `internal/sim`, `internal/lab` and `check/`, whether or not its author listed it.
Three changes were weaker and are restored. Reading the deletion of surplus copies found one way to lose data, which is fixed. Verdicts are by reading, unless they give a figure.

| Change | Verdict |
|---|---|
| Heads are deleted (`2703655`) | **Weaker,** though no limit changed. `TestChaos` gave up an early layout 31 times, and now does 3 times. `TestALayoutThatMissedAHotRangeIsGivenUpAmongFaults` adds 62 seeds in which it happens 43 times, and demands 30. The faults that were aimed at heads (91) are aimed at early pieces (265). A rerun under an early layout fell from 12 to 6, and is not restored |
| `attach` counts only Parquet files as splits (`2ff45b1`) | **Weaker.** A detached site had to hold no file of a load, and now might keep their lists. `3ed17c9` demands an empty folder again, and passes |
| The SQL fuzzer excuses two refusals (`2c7250b`) | **Weaker.** The planner's message alone excused any query. Since `3ed17c9` the query must have what the message speaks of |
| Its oracle tries more orders and more rows before it calls an answer wrong (`042c488`, `aa63b80`) | Accepted. DuckDB itself must still differ, or fail with the same message, and a test has six queries that may not be excused. In four worlds 344 of 376 answers are simply equal |
| The three strict forms of the sixth review (`bd41ac9`) | All three are in `check/judge.py`. None had a doctored history; each now has one, which fools the judge from before |
| Labels name their run, so the audit no longer forbids two runs under one layout (`ecdd03c`) | As strict. Of 387 seeds, 18 catch a lead that takes any run, and 32 catch it if nobody checks. **But no seed of 1,937 catches a driver that takes any run.** The transcript `rerun-differs` and a test in `job/rules` do. The like bug in the old driver made the old simulator run on for ten minutes, with no verdict |
| The simulator waits 1, 5 or 15 s for an absent node, and the real clusters 10 s (`dfa80cc`, `778b6ff`) | As strict. The time to tidy is still 30 s, and now covers surplus copies: a lead that never deletes fails 33 of 193 seeds. Files are copied as often (47,190 against 46,898), and the kinds of fault land about as often |
| `checkTrim` counts a split as lost to faults if they destroy every survivor after it has confirmed (`7b68c60`) | Accepted. That is three disks, which no promise outlives, and each must have confirmed first. No seed of `TestChaos` takes that excuse. Deleting without a confirmation fails 111 of 500 seeds |
| `lab chaos` trusts a dark site for 1 s, keeps an archive, has list files and kills loaders; it and `check/` keep an interrupted load for 20 s and 8 s | As strict, with more load. The patience is the same, and the disks must still empty. Whether the heavier batches mean fewer loads in a run was not measured |
| The test of a split whose every copy is gone spoils only the split | As strict. Spoilt and missing lists have their own test, and must fail the job by name |
| A failed `get` may leave a hidden folder (`e9bd799`) | Accepted, since it now resumes. No `.parquet` may be left, and nothing at all once the output is dropped |
| `keep.TestRepairs`, `lead/repair_test.go`, `FuzzBlobs`, the Postgres scripts | Moved or replaced. The ten cases of the first are all kept, and lists of splits are fuzzed in `splitlist` |
| The tests of uplinks, of sites' speeds and of later stages are gone (not listed) | So are their mechanisms. `place`'s random problems draw two numbers fewer for each site, so its seeds give other problems; its limits are the same |
| The tests of turns lose the probes' own turn (`c877278`), and an idle lead stops ticking (`0c23c57`) | As strict, and one no longer skips its first minute. But the simulator's leads still tick when idle, so only real clusters meet faults while a lead sleeps |
| The ledger's tests of large manifests and of tidying, and `membership`'s counts of files | As strict. A load has one blob fewer and one file more |
| `check/` gains surplus copies, lists, retention and resumed downloads (`672987e` to `240c8dd`) | Stricter. The new faults do not count towards the 21. Its excuse for a copy that no manifest names is in a new rule only, but would also pass a copy that was dropped during the storm and never deleted |

**One overrun.** The new test was also played on 250 fresh seeds, and 2000005131 took longer than the four minutes, with right answers. Six jobs shared a site's only way out, of 262 kB/s,
which was 97% full all that time. The test's hot range is the likely cause; whether each of those bytes was needed was not checked. Neither the limit nor the workload was changed for it.

### Can deleting a surplus copy lose data?

**Inside a site it could, together with a drain.** The proof in `replica/trim.go` holds for deletions, by any number of leads. But the lead still counted a victim's copy when it told an operator that a
draining node might be removed. With a victim that was slow to delete, all survivors could be removed, and the last copy then went. `TestNoNodeIsRemovedOnTheStrengthOfACopyThatIsBeingDeleted`
failed, and passes now that such a copy does not count.

Between sites no order of keepers, stale records and late deletions was found that loses a file. Two files of one output with the same hash are safe, since a site keeps a hash that either needs.

**Left open,** from reading alone:
- Removing a site counts copies at sites that have dropped the file before, and does not exclude a `Drop` that is on its way. To lose a file, both remaining copies must meet a late deletion, or both survivors be removed within the seconds of one write.
- A confirmation or a deletion that hangs on a node which stays connected keeps its file busy, and a busy file is not repaired. Neither task can be cancelled.

## An eighth review, of the changes from `e1d177c` to `7e4b16b`, by someone who made none of them

| Change | Verdict |
|---|---|
| `TestATaskThatIsPausedAsItsCommandStartsCanBeEnded` (`7e4b16b`) | Stricter: it is new, and no old test changed. It passes, and without the fix it was still hanging after 70 s |
| `check/disks.py` and `check/surplus.py` | As strict. Only two docstrings changed |
| The check's excuse for a copy that no manifest names | **Too wide,** as the seventh review said: it read only each output's last download. Now no site that any download named is excused, and a test says so. In the kept runs 1704 and 1711 that takes the excuse from 11 and 5 dropped copies, all of which had been deleted by the end of the phase. A copy that is made and dropped between two downloads is still excused |

The reviewer also mended two crashes of the check itself (`6b8971f`), and cannot review that or the narrower excuse. If the healed site is the only one with input (seed 1704),
its files are offered again there. A retired site that never had input (seed 1711) has no files to heal with. Both edits reach only runs that crashed. They were tried
on those seeds' worlds with a mock client; neither they nor the narrower excuse have been played on a cluster.

## A ninth review, of the check's last changes and of the SQL fuzzer's oracle from `a61cf4b` to `ef6cca0`, by someone who made none of them

Verdicts are by reading. The check's three new unit tests pass; no cluster was played, and the fuzzer was not run.

| Change | Verdict |
|---|---|
| The check's two crashes (`6b8971f`) | As strict. Both edits reach only runs that crashed. Where the healed site alone has input, the run does not show that *another* site refuses its files |
| The narrower excuse for unnamed copies (`5f649ba`) | Stricter. The excused copies are a subset of the old ones |
| A client follows a job whose repeated request was refused (`dc92229`) | Stricter. That job must now end, and its output is judged |
| A client repeats a partial reader's request with `--allow-partial` (`d7363da`) | As strict. Only that refusal is followed by the flag, the mark must still equal its input's, and a new rule checks the refusal. None of these four changes a limit, timing, workload or seed, though a client's later draws differ once it takes a new branch |
| The oracle varies an unordered output (`dd58d44`) | Sound. The rule that says which outputs have an order is the old one, but for a DISTINCT ON without ORDER BY, which promises none |
| It tries a join before its WHERE, and a WHERE before a semi join (`e8fd4c4`, `eea2d17`) | Sound. docs/sql.md already allowed both. They excuse only a failure that DuckDB repeats with the same message, and never a wrong answer |
| It excuses a new refusal, of `alias()` with a subquery (`37ce96b`) | **Wider** than docs/sql.md. The two may be anywhere in the query, and need not share a column without a name. A planner that gave this refusal too often would pass. No wrong answer is excused. Left open |

## A tenth review, of the changes from `f7d5e9f` to `7966143`, by someone who made none of them

No fault test's time limit or seed changed. Three had become weaker, and are strict again; the system passes all three. The simulator's counts are `TestChaos`'s own, with its default seeds.

| Change | What changed | Verdict |
|---|---|---|
| A simulated node keeps its work over a restart (`8429a87`) | Workload: a kill used to lose all unsynced files, and now seven in ten lose none | **Weaker** on rule 4, though 125 seeds of restarts are new: reruns that differed fell from 291 to 180. With nodes that keep nothing, all 2,062 seeds passed, and 332 reruns differed. A third of the seeds are now played in that way too (`firstForgetful`), which makes 318 |
| The cut is gone from the simulator (`e4630f0`, `7c9ee9d`) | Workload: jobs have one step fewer. Faults aim at the node that a combine reads from | As strict. Each seed keeps its world, 219 faults are aimed at a read where 117 were at a cut, and two mistakes are planted where one was. Two rare paths are reached less often, restarts or not: a new driver with a run left open (45 times, from 122), and a group that leaves a dark site (15, from 45) |
| A simulated rewind brings back scratch and notes; confirming and listing take time; memos must go | Workload, timing, expectation | Stricter |
| `internal/lab/chaos`: torn files, three more clients, leftover notes | Workload, expectation | Stricter. The tearing has its own random stream |
| Its new client that changes a table in SQL | | **Too wide:** it retried a job that had lost its input at any site without loaded rows. That site must now have been wiped |
| Its diarist loads again when a seal asks for that (`a2f7a9c`) | Expectation | Accepted: that is the documented remedy, and the seal must still succeed in time. It would not notice one needless refusal |
| `check/`: a repeated request may be refused since its rows "have been dropped or changed" (`d18438a`) | Expectation | **Weaker.** It excused any table that is ever loaded during a run, though some never lose a row. A drop, replacement or change of file must now lie between the two tries |
| `await`: a dark site that has not sealed holds a job | Expectation | Stricter, but the warning that such a job gets with `--allow-partial` had **lost its only test.** It has a new one |
| A crash point holds its thread for a second (`b52cee8`) | Timing | Stricter: no thread gets past the point |
| `lead/rules_test.go`, and the transcripts `bands` and `rerun-differs` | Expectation | As strict. Each false cut has a false combine in its place, and there are four more. A combine whose input is lost is stopped only when the rerun differs, and still makes no piece |
| The transcripts `late-site` and `slowed-link` (`d01b95e`) | Workload: two slots a site. Expectation: other routes | As strict. The group is still taken back at the next review; it is committed again one step later |
| `replica`, `keep`, `ledger/copies_test.go`, `remedies_test.go`, `reload_test.go` | New cases. The rig's site c no longer claims files that it lacks | Stricter, or as strict |
| A site that loses its lists of a snapshot has its own table (`4d9d5d1`) | Workload: a smaller table | The same fault and the same comparison |
| `TestTwoRoundsOfCutsGiveThePiecesOfNone` is deleted | | It went with the cut. `TestRangesOfMapsHoldEachRowOnce` covers what replaced that |
| Two tests that killed a node to have it map again now also take its scratch (`bc5f0f5`) | Workload | As strict as at `f7d5e9f`. For a few commits the test of an interrupted replacement had passed without that rerun |
| The test of found pieces of another run is now a program (`bc5f0f5`) | Workload | As strict: SQL may not call `random()`. It still demands a recovery, and every row once |
| A new driver asks for a memo before its nodes are back (`789b583`) | Timing | Stricter |
| A load that is given up no longer fails a waiting job after a minute (`3b0d290`) | Expectation: two cases of that timer went, and warnings became waits | Stricter on answers. The wait now ends at the deadline or after six hours, which the same test covers. The driver relies on the ledger's mark of the failure |
| Tests of replacing and of expiry pass `--drop-unmatched` and `--despite-failure` | Workload | As strict: the same writes race and expire, and the new refusals have tests |
| Outlines in the simulator (`a0d1678`) | New seeds | Stricter. The old seeds make no new draw |

Three tests that inject no fault were fitted to new behaviour. `TestSavingsAtAnySize` has a filter that passes 50 times the rows, and may send 200 kB for 100. `TestTheLargestJobHasItsShareOfAnySite` has less work,
so that it stays short of the spell in which a large job gets only a tenth of the slots. `TestAJobThatReachesExpiredRowsSaysSo` expects a failure where it expected a warning.

**The reviewer's own changes to `check/` are read below.** A refused seal no longer counts as one that may have happened, and a copy that no manifest names must now go like any surplus.
One new judge gained an excuse after it had failed a run, for [a loader that says that its failure was not recorded](independent-check.md#the-sixth-round-tables-made-in-sql-power-cuts-and-asking-before-sending).

## An eleventh review, of the tenth reviewer's own changes and those for failed loads, by someone who made none of them

Verdicts are by reading. No cluster was played for them.

| Change | Verdict |
|---|---|
| `check/` loses three excuses (`ab8bdf4`) | Stricter. Each edit only shrinks a set: the copies that may stay, the seals that may have happened, and the refusals of a repeated request. `test_disks.py` tested only the excuse that went. The new excuses reach only the new statements and their readers |
| The check's policy `unnamed=40s` (`ab8bdf4`) | As strict. The old clients name their jobs, but for psql and `braid sql`, which are given 30 s |
| A third of the simulator's seeds are also played with nodes that keep nothing; `lab/chaos` excuses a lost table only after a real wipe (`87e09d6`) | Stricter. Every old seed is still played, with its own draws. The marks that must be reached are now pooled over both kinds |
| A Delta table, and a seal after a failed load (`fd53f1c`); faults in the middle of asking (`9ad8248`) | Stricter: new clients, judges and faults. The old clients keep their numbers, and so their draws |
| The check's power cuts come after 0.5 to 3 s, not 0.3 to 2 s, and tear 20 or 50% of the files, not 10 or 30% (`fd53f1c`; **not listed** by its author) | Accepted. The one run that had reached them before had torn 0, 4 and 4 files, and passed. But they are still mild: in six later runs, 7 of 18 cuts tore nothing |
| A seal is excused after a loader that says that its failure was not recorded (`d14af92`) | **Weaker,** and made after the judge had failed a run. The system changed too, and the documents now give this limit. But a loader that gave up at once would have passed. It must now have tried for all of its patience; a doctored history that the old judge passed now fails |
| A load that is given up holds a job, and no longer fails it after a minute (`3b0d290`) | As strict on what is promised now. The two cases went with the timer, and the wait still ends at the deadline or after 6 h. Where a warning was expected, the job must now wait or be partial. One new case lets a job go on where an old one held it: the awaited load has ended, and no failure is marked. That is safe only because `giveUp` marks the failure in the same write, which `node/late_test.go` and `remedies_test.go` still demand |
| Replacements take `--drop-unmatched`, and the test of expiry seals despite a failure (`ce30ab3`) | As strict. The same rows are expected, and `replace.txtar` also demands the refusal without the flag |

## A twelfth review, of two changes to the check's judge, by someone who made neither

Verdicts are from the record of seed 1834, the documents and doctored histories. No cluster was played for them.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| A repeated request may be refused if its table was made in SQL and has changed (`b42a500`, `45224ec`), after seed 1834 had failed | Yes. The request's job had read `model` by 200 s. A statement replaced that table between 207.8 and 208.7 s, and the refused try began at 209.4 s. Promise 16 demanded this refusal before the run. The judge allowed it only for `books` | **Too wide, and now narrowed.** It also excused "replaced" after a mere drop or rename, and for a job that had read the newest version. Now a later version than the one in the job's output must have been possible by the end of the try. If the output was never fetched, two versions must have been possible since the first try. Three doctored histories that `b42a500` passed now fail, and the case of a statement that did not finish, which `45224ec` had taken out, is back |
| A loader's "could not be recorded" excuses a seal only after 4 s (`9202067`) | Yes, too lax: `docs/sql.md` promises that the loader tries for all of `--patience`, which the check sets to 4 s | Stricter. It only adds a condition to the excuse, and its test fails on the judge before it. A sound loader cannot trip it. It times the whole command, so a loader that spent 4 s on something else and then gave up at once would still pass |

Seed 1834's downloads were not kept, so the whole judge was not run on it again. The narrowed excuse accepts its refusal, given the version that the record shows the job to have read.

**One gap is older than both changes.** No judge demands the refusal that promise 16 gives; they only forbid a refusal without cause. By reading `tableWasReplaced`, a repeat is not refused once a table that was
made in SQL has been dropped or renamed. In seed 1834, downloads of two such jobs warned of replaced rows, and no longer did after the rename.
