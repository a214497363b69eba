# The independent check

The builders' fault tests share the builders' assumptions. So [the promises](../check/promises.md) were listed, and
[a check](../check/README.md) was written, from the brief, the documents and `--help` alone. Its author read no Go file and no
other journal entry. It has its own clients, queries, faults, proofs and judge, and shares only the lab's network and events.

## What it found

| Seed | Commit | What the record showed | Outcome |
|---|---|---|---|
| 72 | ed808db | **A wrong answer.** A finished rollup had one value with one byte inverted, and a job that read it inherited that. A node of that row's site had been corrupted while the job ran there. | Fixed in 818dd13; see below |
| 89 | ed808db | **A dead voter stayed.** Sites of 2, 1 and 1 nodes; a one-node site was rewound. Its new member was promoted, then a learner was too, and the dead seat was never removed. With five seats, one dead and two at one site, the ledger could no longer lose that site. | Fixed in 06d210b |
| 1041 | 04101c7 | **A dropped output was read.** The drop was acknowledged at one site. A download by id, begun 2 ms later at another, took 3.3 s and gave the whole, right output. Four faults had just ended. | **Open.** Probably the node heard nothing from the ledger and answered from its own copy. The documents allow serving without the ledger, but not of what was dropped. The check stays strict. |
| 5, 16, 18 | 593d55f, 64afdc9 | A name did not give "the output last published under it", as the help said. A job that was submitted earlier and finished later did not take the name. | The behaviour was meant and the help was wrong. The check now judges the rule as it is documented, and also that a name never goes back. |
| 3 | before 593d55f | `braid nodes` showed a wiped voter as up and voting, for the 10 to 25 s that its replacement took. An operator who followed the documents could lose the ledger, as the check did. | It now shows `lost-voter`, and the documents say to wait. |

The wrong answer came once in 166 corruptions, so passing again would have shown little. `run.py --only corrupt` corrupts a
disk about once a second under the same load. The checker guessed that inputs were verified only before a task read them. That
was wrong: they were verified afterwards, but by name, and another task could have replaced the bad copy with a good one by then.

| Seeds | Commit | Corruptions | Outputs compared | Wrong answers, not counting jobs that read them |
|---|---|---|---|---|
| 200 to 203 | ed808db | 192 | 331 | 1, with 1,797 wrong rows |
| 210 to 215 | 8a696a7, just before the fix | 1,068 | 1,132 | 2 |
| 210 to 215 | 49382eb, just after | 1,068 | 822 | 0 |

That agrees with the cause, and does not prove it. At the old rate, two or three wrong answers were due, so a fix that did
nothing would have passed between one time in six and one in twelve.

Not explained, though within the check's 90 s: in seed 89 a load and four jobs stood still for about 30 s after the last fault,
at a load average near 400.

## The runs

All ran on one machine with 32 cores that other work kept at a load average of 100 to 430, so they say nothing about speed.

| Seeds | Commit | Faults | Outputs compared | Runs that failed |
|---|---|---|---|---|
| 4 to 9 | 593d55f | 135 | 330 | 5 |
| 10 to 33 | 64afdc9 | 528 | 1,349 | 16, 18; 31 by the check's own error |
| 34 to 69 | 05448ba | 793 | 1,567 | none |
| 70, 71 | 1617a10 | 43 | 90 | none |
| 72 to 91 | ed808db | 447 | 772 | 72, 89 |
| **1000 to 1051, after the last fix** | 04101c7 | 1,146 | 2,541 | 1041 |

The last row is `python check/run.py --out DIR --first 1000 --seeds 52 --jobs 13`: nine minutes, 23,264 calls and 2,829 jobs. It had no
wrong answer and no lost output. Its 206 failed jobs all had a cause that the documents allow, such as a deadline before a seal.
Only 1 of its clusters had the shape of seed 89, so it says little about that fix.

| Faults that landed | Seeds 4 to 91 | Seeds 1000 to 1051 |
|---|---|---|
| corrupt node | 153 | 103 |
| corrupt site | 13 | 11 |
| cut link | 164 | 97 |
| cut one way | 164 | 98 |
| cut site | 149 | 75 |
| kill all | 2 | 0 |
| kill node | 273 | 138 |
| kill site | 84 | 55 |
| pause node | 205 | 122 |
| pause site | 96 | 66 |
| rewind node | 197 | 103 |
| rewind site | 13 | 7 |
| slow link | 156 | 107 |
| wipe node | 176 | 103 |
| wipe site | 101 | 61 |
| **all** | 1,946 | 1,146 |
| without proof, and not counted | 8 | 5 |

Four records of `braid lab chaos` (seeds 9001 to 9004, with its crashes aimed at steps; 1,120 calls on 166 jobs) were judged too,
by the four checks that need no files. They showed nothing wrong.

23 unit tests give the judge a sound history and doctored ones, and each of its 14 checks fails at least one. No bug was planted
in braid itself for this check, as that takes the code; seed 72 shows that it catches one wrong byte in a real run.

## Where the check itself was wrong

- **It destroyed most of the voters' disks, twice,** and then demanded progress. In seed 3 it believed `braid nodes`. In seed 31
  it took a wiped node's new learner for its dead seat. A voter now counts only if it is listed, has a process, and votes by
  its own disk. The judge did not change. Two of five voters may still be destroyed at once.
- **It used `random()` as a key** (seed 2), which braid refuses on purpose. `any_value` took its place.
- **Its own test's DuckDB gave a wrong answer.** With several threads, `count(*) OVER (PARTITION BY a float sum)` lost 518 keys.
  With one thread it does not, so the oracle has one. Braid's answers to that query all passed.
- **Records from before the rule for names changed cannot all be judged again.** The old clients did not fetch, after the loss of
  a site, an output that the old rule let expire.

Seeds 1 to 3 were played while the check was being written, and are not counted.

## Choices

- **Faults are proved from outside,** by `/proc`, planted files, hashes and the check's own datagrams. The lab's word would
  have been simpler, but the lab is the builders' too. A fault without proof is not counted, and the run draws more.
- **Outages have no limit, and destruction has.** Any number of nodes may be down at once, since braid must then only wait.
  A disk is destroyed only if the disks show another sound copy of its input and of older output. Output newer than the last
  destruction gets no such care, or the guard would hide a success reported after one copy.
- **Progress is demanded in two places only:** under one fault that is held until a job finishes, and after healing.
  Demanding it between overlapping faults would need a model of braid's insides.

## The builders' answer to seed 1041

The guess is right. `Ledger.Job` answers for a finished job from the nearest voter when the leader does not answer, on purpose: otherwise
two sites could not read their output after losing one. The price is this read. The behaviour is kept, and `docs/ledger.md` and the README now
state it. The check is unchanged, and will flag it again.

## The second round: a wider check

**Problem.** The first check ran no program, attached no table, never changed the cluster's members, and could not say whether any job
had used a relay. Its shares were one or two batches, so it could not reach what was being built that day: early starts, cuts in
rounds, scratch that is given up, and maps and small tables that jobs share. A second checker, who also read no Go, widened it.
No rule of the judge was loosened for a record that the first check could make. One was tightened: a job's input must be fixed when it is
first seen running, not when it finishes.

| Added | Aimed at |
|---|---|
| A table of which one site has up to 24 splits, with `priced,cramped`; three such jobs alone, with a node struck early in each | rounds of cuts, discarded scratch, early starts |
| A mapper that deals rows to other keys on every run, and a reducer that stamps every run | rule 4: a mix of two runs doubles or loses rows |
| Pairs of equal jobs, one of them cancelled; a small table replaced by one of the same shape, under and between jobs with the same SQL | shared maps, and copies kept for later jobs |
| Parquet and CSV files added, replaced and removed in an attached folder | listings |
| An operator who joins, drains and removes nodes and sites during the faults; a lost site removed by force | membership |
| A cut link held until three jobs finish, with a blow to a possible relay | relays |
| psql, and five calls that roles forbid | the other ways in |

There are now 39 unit tests of sound and doctored histories; the programs' tests run the real commands twice and mix the two outputs.

**Count what is reached.** The summary counts the jobs that provably took each path, and three guesses fell to those counts. A cut link
does not force a relay: `priced` put every reducer at a third site, so the siege now runs three placements. `cramped` alone cut almost
nothing (11 cuts in two runs), as most stages had one or two groups; it needed exchanges of megabytes. And an early start is off beside
other large jobs, so fourteen busy clients hid it; hence the lone jobs.

### What it found

| Seed | Commit | What the record showed | Outcome |
|---|---|---|---|
| 2106, 2219, 3043 | a482670, and twice more before the fix | **Input lost for good.** During `drain lima --to oslo`, one of oslo's two nodes was corrupted. It dropped its bad copies itself, yet the move was committed, `remove` was accepted, and lima's sound copies went. Every later job on those tables failed, with the reason. | e423a71 has the heir's nodes read each split back before the swap |
| 2001, 2002 | 723b2ec | **A busy site did not drain.** Jobs submitted up to 55 s after the drain still put parts there, so both drains ended only after the clients had stopped. No check flagged it; it showed in the times. | Fixed in 6b7f1a9. The load now stays on until the drain ends |
| 2194, 2219, 2226, 3009, 3014 | a482670, and later | **A dropped output was read,** whole and right, by a download begun 1 to 3 ms after the drop's answer, which took 3 or 4 s. In four, the reader's site had a link cut. In 2226 its links were up, but a voter was paused, and its log shows no answer from the ledger throughout. | As documented; see below |

The loss came once in 25 retired sites, by chance. So the heir is now struck whenever input arrives on it. That found it again,
twice in 78, so passing says little here, and the fix rests on its own test.

**The dropped output breaks none of the brief's promises.** They speak of wrong, partial and duplicate output, and of cancels and retries. This
output was finished and whole, and the alternative is worse: a node that refused without the ledger would break the promise that output
survives a site's loss wherever that loss takes the majority. The documents allow it, and since seed 2226 they also say that a
stall of a few seconds is enough. The judge still flags it, about once in 25 runs, because a record cannot show whether a node heard from the ledger,
and any excuse wide enough would also hide a drop that was lost. Each such run must be read by hand.

### The runs

Four labs at once on each machine of 8 cores, which kept them at a load average of 25 to 90.

| Seeds | Code | Faults | Outputs compared | Wrong answers | Runs that failed |
|---|---|---|---|---|---|
| 2100 to 2127 | a482670, before early starts | 1,209 | 3,129 | 0 | 2106 (the heir) |
| 2200 to 2227 | 4665904 | 1,307 | 3,325 | 0 | 2219 (the heir), 2226 (a drop) |
| 3000 to 3055 | 4665904 | 2,624 | 8,152 | 0 | 3043 (the heir), 3009 and 3014 (drops) |
| **3100 to 3155** | **85f9713** | 2,591 | 9,160 | 0 | 3139 (a drain that did not end), 3145 (a drop) |
| **3200 to 3225,** after the last fix; 13 at once on 32 cores | **46aeb7d** | 1,232 | 3,531 | 0 | none |
| 2106 and 2219 again, on one machine | 5af97a3, after the heir's fix | | | 0 | 2219 (a drop) |

**The third row was meant for the final code, 2c3af94, and is not of it.** The build had failed, the checker did not look, and the binary of
the row before was still in its place. So only the later rows have the heir's fix. In the fourth, 53 sites were retired and 92 heirs struck as input arrived, and nothing was lost.
It had 1,683 jobs with a relay, 669 joins of several stages, 837 programs and 571 jobs on attached files.

**Seed 3139.** The check destroyed one of the heir's three disks every ten seconds or so, for as long as the drain went on. The rows stayed safely where they were, but had not all moved
after 113 s. Each failure began a load's move again under a new owner. `46aeb7d` keeps the owner, and so the copies made so far. The seed passed its one replay after that, which proves little: timing differs from run to run.

| Provably reached in seeds 3000 to 3055 | Jobs | | Changes of members | Times |
|---|---|---|---|---|
| a relay, in a group that never moved | 1,658 | | a node joined | 144 |
| a relay around a cut link | 153 | | and came to vote | 89 |
| a group that moved | 243 | | a site joined | 42 |
| a join of several stages | 602 | | a node was retired | 78 |
| a program that finished | 766 | | a site was retired | 52 |
| attached files | 511 | | a voter left with those | 113 |
| a piece made before all had mapped | 173 | | an heir was struck | 111 |
| a share cut in rounds | 228 | | a site was given up | 24 |
| another job's map | 4,136 | | | |
| a small table replaced under it | 423 | | | |
| its twin cancelled | 246 | | | |

Two other sweeps did run on 2c3af94, and each failed once:

| Sweep | Result |
|---|---|
| `internal/sim`, `-run Chaos -first 2000000 -seeds 100000`, in eight parts | No wrong answer. In `-seed 1002092839` a job ended 7 s after the limit of four minutes. It had asked for `hash` placement, which sends its one group of 108 MB over direct links of 0.26 to 0.65 MB/s, and that alone takes the time. The test is unchanged, and the seed now passes ([the cause](simulator.md#a-job-that-ended-late)). |
| `internal/plan`, `-run Random -seed 90000 -worlds 400`, in eight parts: 20,000 queries | **One wrong answer,** 73 rows for 26: `-run 'TestRandomQueries/90319/10$' -seed 90319`. Its plan rounds a DECIMAL join key to the other side's scale, which was the cause ([mended](planner.md#a-wrong-answer-and-a-plan-without-end)). |

## The third round: reads without the ledger, and the user's own files

**Problem.** The rule for [reading after a drop](reading-after-a-drop.md) had changed, and the check could not reach the new one: its clients give up
after 4 s, and an id is read without the ledger only after 50. So it would have stopped flagging dropped outputs whether or not that rule held.
A third checker, who also read no Go, added to the check, and loosened nothing.

| Added | Aimed at |
|---|---|
| `--long-cut`: under load, a site that holds an output is cut off for 80 s, and the output is dropped elsewhere | An id is served only after 50 s, with a warning; a name never; `--unconfirmed` must be served |
| A fifteenth client, with draws of its own | `get --unconfirmed`, downloads over the user's files, a request id with other SQL, `braid sql` |
| A rule on the old calls | No cancel or retry of a finished job succeeds |

The long cut is a flag because it adds a third to a run, and most of that is waiting. A read that may have skipped the ledger is recorded as
a "fetch": it is compared with DuckDB, but never counts as proof that an output survived. There are now 47 unit tests.

| Seeds | Code | Check | Faults | Outputs compared | Runs that failed |
|---|---|---|---|---|---|
| 4000 to 4005 | ae2d6b3 | as before | 281 | 987 | none |
| 4006, 4007 | ae2d6b3 | with these additions, and `--long-cut` | 96 | 376 | none |

In both long cuts the dropped output was served by its id after 50.1 to 50.2 s, with the warning. The read by name waited until the cut ended, and was then
refused. That took 76 and 80 s under `--patience 60s`, so patience is not a limit on the whole call.

### Seed 4111: a drain that used up the patience

On 05a4e86 the check said that two jobs had not ended. They had not stuck: both finished about 9 s after they were submitted, though the heir's
lead was wiped under them. But the last 90 s of patience are shared with the change of members in hand, and `drain oslo --to bern` had taken 94 s.
So the clients gave up at their first wait of 6 s. The first suspects, that day's changes to `wan`, `mesh` and `lead`, had no part in it that the logs show.

The fault was old, and seed 3139 may have been the same. Oslo had taken 28 loads, most of about 30 kB, and moved four at a time. Each kept its place until the heir had
copied it, and a lead lets 5 s pass before it copies anything. The check strikes the heir whenever more input arrives, so every wave also drew a blow: nine in all.
A site with a load for every hour of a year would have needed over three hours, with its link idle.

Loads now take room by their splits: four large ones move at once as before, or 64 small ones. Only four write to the ledger at once, as writes to one table undo
each other's work, and the heir reads its copies back inside that turn, so the reading is as fresh as it was. Without faults, 32 small loads
drained in 49 s before and 13 s after (one run each). `TestSmallLoadsLeaveWithoutWaitingForEachOther` holds the heir up, and wants twelve loads to arrive; before, four did.
Having the lead copy a moved load at once was not built: it saves 5 s for each 64 loads, and needs a new question to the lead. The simulator has no drains of input.
The seed passed its one replay, which says nothing of the fix: the rounds ended before the operator came to retire the site.

### Seed 4102: an output lost with a retired site

Thirty runs on 05a4e86, seeds 4100 to 4129, landed 1,376 faults and compared 5,773 outputs. Seed 4111 was one of two failures. In the other, **a part of a finished output
was lost.** It lay at bern and oslo, and oslo was draining:

| At | |
|---|---|
| 145 s | The part is copied to lima, and the manifest names all three sites |
| 147 s | The one node of lima that has it yet is rewound. The manifest goes on naming lima, as it only grows |
| 171 to 185 s | Each of bern's three disks is destroyed in turn, faster than they are refilled. Oslo's copies are sound, so the check allows it |
| 191 s | `braid remove oslo` counts two sites that stay, by the manifest, and accepts |

Two faults met, both old.

- **Removal took the manifest's word.** We had mended the same mistake for input, after seed 2106, and not looked at the outputs beside it. Now every site that
  stays is asked which parts its live nodes hold, and a silent one counts for nothing (`2377067`). Reading each part back, as an heir does, was not chosen: a drain asks every
  few seconds, and outputs are terabytes. So a copy that has rotted unseen still counts, but it takes two such sites to lose a part.
- **Nobody repaired lima's copy for a minute.** A keeper rested ten times as long as its last round had taken, to spare the lead a long history. But a round
  is slow mostly when it waits on a fault, so the logs show rounds 22 to 35 s apart just when they were needed. The rest now goes by the number of jobs and parts (`161d16b`).

`TestASiteIsNotRemovedOnTheWordOfAManifest` fails without the first fix. The second has no test of its own, since it changes only a time.

### After the last fix

The check was run unchanged on `7ac5cb8`, the last change to the product, at a load average of 200 to 550.

| Seeds | | Faults | Outputs compared | Runs that failed |
|---|---|---|---|---|
| 5000 to 5047 | | 2,199 | 6,858 | none |
| 5100 to 5105 | `--long-cut` | 284 | 1,068 | none |

The first row alone has 1,262 jobs with a relay, 449 joins of several stages, 569 programs, 350 jobs on attached files, and 1,243 across a change of members. In it 43 sites
and 67 nodes were retired. Seed 4102's loss came once in about 250 runs, so these say little about that fix; its own test does. Before them, twelve runs on `2377067`
(seeds 4200 to 4211) passed, and twelve more were stopped halfway to make room.

| Sweep | Result |
|---|---|
| `internal/sim`, `-run Chaos -first 3000000 -seeds 100000`, in four parts, at `05a4e86`. No package that it imports changed later | All passed |
| `internal/plan`, `-run Random`, worlds 100000 to 100400 but for 100091, at `7ac5cb8`: 20,000 queries | All equal DuckDB |

In world 100091 plain DuckDB, the test's oracle, took 79 GB for one query, before braid had seen it. The oracle has no limit of its own. That quarter of the sweep was
stopped and run again without that world.

## The fourth round: corrections, late sites and bad jobs

**Conclusion.** Eleven runs of the wider check compared 1,358 outputs with DuckDB under 493 faults, and none was wrong. They found a job that waits for
a removed site, a crash of `braid tables --json` and a warning that was dropped. Most runs also failed on
the check's 90 s, on a machine with a load average of 120 to 370. **So this round says much about answers, and little about progress.**

**Problem.** Braid had gained promises that the check could not reach: its partitions had no dates, it never replaced or healed a load, and all its jobs were
good ones of one user. A fourth checker worked from the documents and `--help`, and added five clients and eight judges. That checker also
[reviewed the changed tests](changed-tests.md), and so read Go tests, and a few product functions while tracing findings; the judges were written before that.

| Added | Judged by |
|---|---|
| Two partitions replaced or reverted at once, under a job that has just pinned them | `replacing_is_atomic`, `outdated_outputs_say_so` |
| A lot offered twice at once, and then from other folders, partitions and sites | `no_file_counts_twice` |
| Six kinds of bad file, added or given to `--replace` | `bad_files_change_nothing` |
| A wiped site loaded again from a copy, with the loader and a node killed | `lost_loads_heal` |
| A dated table with another site late each day; a partial job and its reader | `late_sites`, `partial_marks` |
| Two users with five kinds of runaway, six hogs at once, and a query that takes the planner's memory | the old judges, which excuse nothing for them; `cancelling_many` |

There are now 68 tests of sound and doctored histories, and each new judge fails at least one. The limit of 90 s and the faults' draws are unchanged.

**Two expectations changed on purpose.** The old rules for a name now judge `get --last-finished`. A plain `get NAME` may not give a job once a newer one was
acknowledged or refused, and may be refused only for the job that its error names. A request id that is reused with other SQL must be refused, where it had to warn.
The check as it was ran first, on `19126b3` (seeds 1401 and 1402; 95 faults, 268 outputs). It failed on the rule for names, and with the new rule those records show nothing wrong.

| Seeds | Code | Faults | Outputs compared | Result |
|---|---|---|---|---|
| 1421, 1431 | `b1f01a1` | 96 | 272 | Passed |
| 1441, 1451 | `022c162` | 91 | 256 | 1441: a dropped warning, and a slow drain |
| 1461, 1471 | `afd1fa3` | 85 | 122 | Both: the crash. 1461: the hogs. 1471: dropped warnings, and two slow sieges |
| 1481, 1482 | `487f821`, with that crash patched out | 89 | 238 | Both: a slow drain |
| 1491 | the same | 43 | 132 | A slow siege |
| 1492 | `f4dfbfc` | 43 | 158 | The removed site |
| 1493, alone on four cores | `a36937c` | 46 | 180 | Passed |

A run that uses up its patience stops before the loss of a site, so only four runs healed one.

| Finding | What the record showed | Outcome |
|---|---|---|
| **A job waited for a removed site** (1492) | A load began at a drained site while `remove` ran, and its client was killed. Nothing gave that load up, and a later job on its date still waited for it after 84 s | Fixed in `188c766`, which no run here has |
| **A site ran only hogs** (1461) | For 96 s without a fault, the one logged node of a draining site started 43 maps of another user's sleeping jobs, ended each, and ran nothing else, while 14 jobs waited. The site's other node had joined late and kept no debug log; such nodes now do. One attempt without faults did not reproduce it | Not a fault of that site, its builders say: the jobs were waiting for another, whose one node was starved of CPU, so the slots were free. That node was indeed busy with their tasks |
| `braid tables --json` panicked | A new map in its reply | Fixed in `f4dfbfc` |
| A download did not warn that its job's input had been replaced (1441, 1471) | The ledger had been slow, and no answer was taken for "not replaced" | Since `487f821` it warns that it could not tell |
| Nothing warned of an output made from reverted rows | Seen by hand, without faults | Fixed in `03b95d2` |
| Drains and sieges outlasted the 90 s (1441, 1471, 1481, 1482, 1491) | Tasks ended throughout, and a drain's count of jobs fell steadily. Four cores had about 130 runnable threads, and in 1471 a small combine took 3.5 s. In 1491 one task waited 50 s behind its own user's smaller jobs, at a site of two slots that had hogs too | **Not proved** to be only a lack of CPU. Neither the limit nor the load was changed. Give each seed four free cores |

**Where the check was wrong.** Its first exploding join also sorted, so it filled memory for minutes before it wrote anything; a limit on spill does not end such a job soon.
It knew a refused submission only from the last listing, which a run that gives up never makes. In seed 1492 a job failed for an attached file that the history
showed unchanged: the checker was hard-linking the run's folder by hand, which changes a file's time, so braid was right. Two trial runs (1411, 1412) ended when a Python
process of the check died, for no reason that was found, and are not counted.

## The fifth round: surplus copies, list files and retention

**Conclusion.** Ten runs compared 1,689 outputs with DuckDB under 479 faults. None was wrong, and no confirmed data was lost. In seven of them 674 files had a surplus copy
and 412 copies were made to rot, and no deletion left too few sound ones. **One run found a real fault: a site could lose its copy of an output and never say so.** It is fixed.
One run missed the 90 s on starved cores, and two failed on leftover files that cost only space. The four runs after the fix passed, which is too few to say much about rare faults.
`only_surplus_goes` has failed doctored histories, but has not been tried against a braid that was made to delete wrongly.

**Problem.** Braid had begun to delete copies, and to keep lists and manifests in files. The check's loads had two files and its manifests were nearly all small, so neither
became a file. Its sites seldom had the four nodes that a surplus copy of input needs, and its outages were mostly shorter than the wait for repair. A fifth checker, who
had written none of braid, wrote the additions from the documents, and then read product code to trace what they found.

| Added | Judged by |
|---|---|
| A node of a site of four, and then a site, stays away for 25 s. Half of its copies rot just before it returns, and the check hashes the files until the surplus is gone | `only_surplus_goes` |
| Loads of 48 files, offered again at other sites, and healed after their site is wiped | the old judges of loads |
| Outputs whose manifest is a file, and downloads of them that are killed and resumed | `two_sites_at_success`, `whole_downloads` |
| A table that keeps two days, and gains a day under each job | `only_old_rows_expire` |
| Another user asks for a dropped name, and for a priority above their cap | `roles_hold` |

There are 72 tests of sound and doctored histories. No limit or draw has changed. The load is the mean load average of a shared machine of 32 cores during the run, and each seed had four of them.

| Seed | Code | Check | Load | Faults | Outputs compared | Result |
|---|---|---|---|---|---|---|
| 1600, 1601 | `64d4a1a` | as before | 218 | 92 | 349 | Passed |
| 1602, `--heal` | `df69b56` | wider | 155 | 50 | 207 | Failed: a copy that no manifest names |
| 1603 | `df69b56` | wider | 148 | 47 | 173 | **Failed: an output stayed at one site.** Also the check's own mistake about dates |
| 1604 | `1978fac` | wider | 201 | 43 | 161 | Failed: a slow siege |
| 1605, `--heal` | `1978fac` | wider | 169 | 51 | 133 | Failed: a copy that no manifest names, and a failed load's files |
| 1606, `--heal` | `84a6f37` with the fix | wider, corrected | 104 | 48 | 158 | Passed |
| 1607 | `ab49bb1` | the same | 93 | 50 | 172 | Passed |
| 1608, `--heal` | `f1d1541` | the same | 102 | 48 | 136 | Passed |
| 1609, `--long-cut` | `f1d1541` | the same | 109 | 50 | 200 | Passed |

**Seed 1603: a lost copy that nobody replaced.** Both of bern's copies of a part had rotted, and its nodes dropped them 0.5 s apart. The first drop put the file into the lead's backlog for repair.
A change to a file in the backlog was applied there and went no further, so the second drop never reached the count of each output's files, which is all that the keeper watches.
The manifest went on naming bern. When another of the part's sites was lost, the part stayed at one site for the 90 s that the check waits, and would have stayed until a node of bern came or went, or for a day.
Nothing was deleted for it: the survivors could not both be read, so the third copy stayed, as rule 6 says. `96bb6f4` has the owner listed again when a file's last copy goes.
`TestTheLossOfALastCopyIsCountedWheneverItComes` tries every gap up to 10 s between the two drops, and failed at 600 ms before the fix.

**Seed 1604: a siege that took 102 s.** The job waited 50 s for its map at a site of two slots, and then for slots there again. That site was not stalled: in those 50 s it ended 88 tasks of 30 other jobs
of the same user, many of them of higher priority, and it had two more users. A map of 0.013 s of CPU took 0.45 s. The checker had also started this seed while two others were still ending on the same eight cores.
So the record shows a queue on starved cores, and the run counts as failed. In the same run a drain took 160 s under the faults, and waited last for a job of priority -1 whose one map ended after two minutes.

**Copies that no manifest names** (1602, 1605). Three parts had been synced at a third site by the time that their job succeeded, or soon after, and the manifest named two. Nothing deletes such a copy until the output is dropped.
It costs space and nothing else, and no document had promised otherwise, so the check's new rule was too wide. It now excuses those copies alone, and [the documents](../docs/maintenance.md#what-braid-repairs-by-itself) said that they stay. They are now named, and then deleted as surplus.

**Where else the check was wrong.** The expiring table first had the same dates as the late one, so a judge took a load of one for a load of the other. A column name of 7,000 equal letters did not make the manifest a file, since it is compressed;
the judge now demands the file. Seed 1605 ran on code that keeps a failed load's splits for 12 hours, before the check shortened that time. By their owner's id, the files that stayed were those of the loser of two
loaders that offered the same rows at once. So dropping a table did not free such files. It does now.

### On separate, quiet machines

Each seed had a machine of four cores to itself. No answer was wrong, and no confirmed data was lost. The six seeds that failed first were played once more, after their fixes.

| Code | Passed | Failed |
|---|---|---|
| `19e8598` | 1706, 1709, 1710, 1713, 1714, 1715 | **1705, 1708, 1712**; and 1704, 1707 and 1711 by the check's own mistakes |
| `a61cf4b`, with the fixes | those six, and 1729, 1730, 1733, 1734, 1735 | **1726** |
| `ef6cca0` | 1749, 1750, 1751, 1753, 1754 | |

**Seeds 1705 and 1708: a node that never came back to its lead.** After its lead died, a node ran no task until it was restarted. It still accepted parcels, which nobody announced, so they were sent again every four seconds.
A worker waits for all its tasks before it serves a new lead, and one never ended. A user's command that is paused between its birth and its `exec` still has the kernel's pipes, and has not yet asked to die with its parent.
A test that stops a command at that moment hangs in the same way; there is no goroutine dump from the runs themselves. `7e4b16b` kills such a command, and no longer waits for the pipes.

**Seed 1712: a short job starved.** At a site of two slots, a map of 0.13 s waited 97 s behind 310 tasks of still shorter jobs. A short job that has waited three seconds now goes first (`52e7178`).
Seed 1604 above may have been the same. The rule cost small jobs in `backlog` 30%, so it [now has a quota](small-jobs-in-a-burst.md).

**Seed 1726: a job on an attached table failed, as every copy of a converted split was gone.** At a site that also had a newly added node, the copy at `bern/0` was corrupted at 151 s, and that node was then wiped and rewound.
`bern/2` was wiped at 173 s, and `bern/1` corrupted at 184 s. A retry listed the files again, so nothing was lost. But the job failed, and its message said to load the files again.
Now such a job starts again by itself, on a new listing.

The run's logs were not kept, and the seed passed when it was played again on the same code, so the cause of the loss is inferred. Each listing that changes a partition hands its splits to a new load,
with only the copies that they then have, and repair leaves a new load alone for four seconds. So a split of a table that changes often could pass from load to load with one copy. A copy that repair made for an earlier load
went with that load, though the check, which goes by hashes, had counted on it. A listing now tops up what it carries over. `TestConvertedTextOutlivesItsCopies` failed in both ways before the fix.

## The sixth round: tables made in SQL, power cuts, and asking before sending

**Conclusion.** Ten runs compared 1,926 outputs with DuckDB under 527 faults. None was wrong, and no confirmed data was lost. **One run broke a promise: a load that failed at a site which was cut off left no trace,
so a seal then passed.** That is fixed. Two runs missed the 90 s while a site drained, and one of those seeds still does. Ten runs say little about rare faults.

**Problem.** The check had not run since `f7d5e9f`. Braid had gained a new shuffle, reuse of files after a restart, tables that are made in SQL, Delta tables and more. A sixth checker, who had written none of braid, first
[reviewed the changed tests](changed-tests.md), and wrote the new judges from the documents. Product code was read to trace findings, to learn where unsynced files lie, and to learn when sites ask before they send.

| Added | Judged by | Reached |
|---|---|---|
| A table is replaced, counted up from itself, renamed and dropped, under readers. Replacements fail, are cancelled and are overtaken. Another table is never changed | `tables_change_in_one_step`, and the old judges of outputs | 138 statements finished, and 23 were overtaken |
| Every node, or a site, is killed under a large job, and unsynced files are torn | the old judges | 138 files torn |
| Commits to a Delta table under its jobs | `one_snapshot` | 49 outputs |
| A seal after a failed load | `failed_loads_stop_seals` | seed 1805 |
| Rollups of wide extremes on slow links, struck at the first verdict | the old judges | 3 jobs in seed 1809, and 3 in a trial. Seed 1808 had only one site with input left |

There are 93 tests of sound and doctored histories. No bug was planted in braid itself. No limit has changed, and three excuses are narrower or gone. Each run had four cores of a shared machine, whose load average is given.

| Seed | Code | Load | Faults | Outputs compared | Result |
|---|---|---|---|---|---|
| 1800, `--heal`, the check as it was | `8429a87` | 176 | 45 | 162 | Failed: retiring a site took 101 s |
| 1801 | `52c2b50` | 274 | 53 | 156 | Passed |
| 1802, `--long-cut` | `d1d30d8` | 200 | 50 | 293 | Failed: a site's drain took 141 s |
| 1803, `--heal` | `244cd34` | 95 | 53 | 155 | Passed |
| 1804 | `903826a` | 159 | 55 | 184 | Passed |
| 1805, `--long-cut` | `0a7578f` | 128 | 54 | 167 | **Failed: a seal after a failed load** |
| 1806, `--heal` | `9bbd129` | 77 | 52 | 244 | Passed |
| 1807 | `2dba783` | 144 | 51 | 167 | Passed |
| 1808, `--long-cut` | `3538594` | 101 | 54 | 201 | Passed |
| 1809, `--heal` | `2d778ee` | 107 | 60 | 197 | Passed |

**Seed 1805.** The loader met a truncated file while its site was cut off, tried for five seconds to tell the ledger, and gave up in silence. A plain seal was accepted once the link was back, so jobs would have taken the day for complete.
Since `0cb8b25` the loader tries for as long as its patience, and says so if that runs out. The promise is narrower by that case, and the judge excuses only a loader that says those words. The check's loaders have 4 s of patience, so under a long cut they do.

**Seeds 1800 and 1802.** The heir lost or spoilt a disk four and ten times during the drain, and the checker had tests running on the same cores. In 1802 the drain ended 18 s after the last blow, but one round of moves had lasted 98 s, and a load
that failed waited for the whole round. Since `0a7578f` each load moves by itself. In 1800 the rows had moved within 50 s, and the rest was a wait for jobs, which that change does not touch.

**Open: seed 1802 failed again with that change** (`7966143`, load 83; 47 faults and 314 right outputs, which the totals above leave out). Retiring the site took 128 s. One load of 7 MB moved only some 44 s after the last fault. Its tries ended with
"has lost a split that it was sent", and a fresh start then succeeded within seconds. So a repeated try may not send a lost split again; that is a guess.

## After the new shuffle, restarts and tables in SQL: still failing

**Conclusion.** No run gave a wrong row or lost confirmed data, but **the check does not pass.** At `bf140a8` four of 16 runs failed, on machines of four cores. At `f221b45` five of the
12 runs that ended failed; two more were stopped unfinished. No limit, workload or seed was changed.

| Seeds | What failed | State |
|---|---|---|
| 1805 | A load that failed at a cut-off site was not recorded, and a seal then passed | Fixed (`0cb8b25`); the seed has passed since |
| 1802 | An output's file outlived its drop | A stale read of the ledger could do that, and is fixed (`7784ccb`); the seed has passed since |
| 1834 | A repeated request was refused | The judge was wrong ([review](changed-tests.md)); the seed has passed since |
| 1800, 1802, 1821, 1828, 1831 | Retiring a site took over 90 s while its heir lost disks | Four causes are fixed ([joining](joining.md), [small copies](small-copies.md)). 1802 and 1831 have passed since, 1828's drain did too, and 1821 was stopped unfinished |
| 1800 `--heal`, 1843, 1844 `--heal` | The same, but the drain last waited for one to three jobs. In 1843 a sort also took over 90 s under a cut link, while other jobs went on finishing | **Open.** The machines were saturated, and the check has gained clients. In 1821 a short map was paused for 35 s. Suspects, neither proved: the quota for overdue jobs (`f642e70`), and tasks at nice 5 (`58206a9`) |
| 1828 `--long-cut`, 1841 `--heal` | A job that read a table made in SQL failed, though it was submitted some 10 s after the site that it chose was wiped, and the other site should have had the table. Its error says to load the files again, which is wrong for such a table | **Open.** `driver/reread.go` starts such a job again only if the site is dark. It should also do so when the parts are lost there |

To test those two suspects, the three seeds were played on four cores each of another machine, with both changes and with neither. All six runs passed. That tells nothing about
the suspects, and does not clear the failures: a seed does not fix the timing.

Seed 1712, which led to the rule that `f642e70` narrows, has not been played again.

Also open, from the simulator and from reading:

- `go test ./internal/sim -run Chaos -seed 5000004509` passes its limit by 16 s, with an 89 MB broadcast on a link of 360 kB/s. The router had moved it off a faster link, whose other transfer was nearer its end than it knew.
- `sweep` and `review` can judge one owner at once, and `replica.Judged` kept the last answer, which may be the older (since fixed, as [M124](bugs/M124.md)). The keeper also reads the nearest voter just after it hears of a change. Both could leave files for longer, and neither deletes any.
- The heir's own copies (`f221b45`) pass through its lead unthrottled, which has not been measured on a large drain.

## The round of 141 bugs: a stricter check, on a crowded machine

The judge lost every excuse that an audit had found to hide a broken promise, and the check gained the requests and faults behind the known bugs (`--with`).
[changed-tests/check.md](changed-tests/check.md) has each change. Each new judge fails on a doctored history in `test_judge.py`. No bug was planted in braid for them, since real ones were still there:
before their fixes the check showed A2 (seeds 8000 and 8001, judged again), J2 (8004), B6 and H4 (8005, 8007), and an output that the survivor of two sites could not serve (8007).

**The machine limits what these runs show.** Eight developers shared it, and for most of the time its host took 30 to 60% of each busy core. A site then ran about one task a second, and the limits of 90 s were missed
where the logs show steady progress. Such a run counts as failed all the same, since it cannot be told from starvation. From 8010 on, a run had eight such cores, alone or with one other run. No seed was played twice on one commit.

| Seed | Flags | Commit | Load average | Faults | Outputs compared | Result |
|---|---|---|---|---|---|---|
| 8000 | `--heal` | `206cabc` | 37 | 56 | 172 | Passed the old judge. **Fails** the new one (A2) |
| 8001 | | `206cabc` | 41 | 54 | 178 | The same |
| 8002 | `--long-cut` | `206cabc` | 177 | 51 | 117 | **Failed:** both sieges, and later waits, took over 90 s |
| 8003 | `--heal` | `206cabc` | 176 | 43 | 130 | **Failed:** one siege, and later waits, took over 90 s |
| 8004 | `--with requests,faults` | `30060c5` | 180 | | | **Stopped,** having failed: a siege, starvation, J2, and a seal after a failed load. That seal may be the check's own fault, as two clients then shared a folder |
| 8005 | `--with two-sites,faults` | `30060c5` | 186 | 43 | 21 | **Failed:** B6 and H4. The check also left two nodes stopped by mistake |
| 8006 | `--with requests` | `3331c31` | 130 | | | **Stopped,** having failed: J2, and a site's removal took over 90 s. Not judged further |
| 8007 | `--with two-sites,faults` | `3331c31` | 117 | 29 | 64 | **Failed:** H4, and three outputs could not be fetched at the other site, two of them through H4 |
| 8008 | `--heal` | `a245747` | 110 | | | **Stopped:** the new scrub of the ledger took sound members for corrupt, which `dc2165c` fixed. Not judged |
| 8009 | `--with requests` | `a245747` | | | | **Stopped** at its start, for the same reason |
| 8010 | `--with faults` | `ebfc322` | 82 | 55 | 245 | Passed |
| 8011 | `--with requests` | `c1bb325` | | | | **Stopped** at its start, for a newer commit |
| 8012 | `--with requests` | `078134b` | 210 | | | **Stopped,** having failed: both sieges, and starvation. Nothing else in its first 520 s |
| 8013 | `--with sick` | `078134b` | 210 | | | **Stopped,** having failed: jobs took over 90 s beside a hung disk, a lone node and one without a route. Braid set the first two nodes aside within 35 s. The full disk passed |
| 8014 | `--with requests` | `38f78be` | 274 | 43 | 403 | **Failed:** [M40](bugs/M40.md), which is new. The check also did not give up two killed loads, by mistake. The jobs that waited for these held up a drain |
| 8015 | `--heal` | `82866ce` | | | | **Stopped** at its start, to mend that mistake |
| 8016 | `--heal` | `82866ce` | 190 | 41 | 145 | **Failed:** [M42](bugs/M42.md), which is new |
| 8017 | `--with requests,faults` | `82866ce` | 105 | 60 | 348 | **Failed:** [M41](bugs/M41.md), which is new, and nothing else |
| 8018 | `--with requests,faults` | `988519a` | 210 | | | **Stopped,** having failed: a siege took over 90 s. Not judged further |
| 8019 | `--with two-sites,faults` | `ec30cdb` | 193 | 30 | 116 | Passed |
| 6001 | `--heal` | `ec30cdb` | 88 | 54 | 241 | Passed |
| 8020 | `--with sick` | `3af8004` | 64 | 59 | 422 | **Failed** on two small points, below. Jobs finished within 28 s under each of the five sicknesses |
| 6002 | `--long-cut` | `688a4d6` | 55 | 45 | 294 | **Failed:** M42, whose waiting jobs held a drain ([M1](bugs/M1.md)). One site also had two of three votes, below |
| 8021 | `--with requests` | `688a4d6` | 103 | 45 | 483 | **Failed:** M42 and M1 again, and [M43](bugs/M43.md), which is new |
| 6005 | `--heal` | `688a4d6` | 126 | 43 | 153 | **Failed:** two sorts took over 90 s under a cut link, and a drain waited that long for jobs (M1) |
| 8022 | | `688a4d6` | 85 | 55 | 163 | Passed |

**Conclusion: the check does not pass.** Of the 10 runs that ended from `38f78be` on, when most fixes were in, three passed. None of the 10 had a wrong answer, a short answer or lost data, in 2,768 outputs.
But a run in which patience runs out skips its last steps, so only five of them wiped a site. Seeds 1800, 1828, 1841, 1843 and 1844 were not played, for lack of time, and nor was `--only corrupt`, so the planner's mending is untried.

These have no bug's file, and are not settled:

- **Seed 6005.** The sorts waited for a site of one node and two slots, at which a map of 600 kB took 46 s while other jobs finished. The machine was crowded. It may also be starvation that [H1](bugs/H1.md) and [H2](bugs/H2.md) left.
- **Seed 6002.** Both voters of one site lost their disks within 7 s, while another site was draining. A third site then had two of the three votes that worked, for about 25 s, until their successors had caught up.
  No other member could have voted, so `no_site_has_most_votes` may ask too much here.
- **Seed 8020.** Two repeated requests were rightly refused just as their table was replaced, but were told "dropped or changed", and only at the next try "replaced". The judge allows the first words only after a drop.
  And a node that the check had just restarted met its read-only store, and exited with that reason, which the judge counts as a crash. So that run tried a dead node in place of a read-only one, and the check should first let it start.

## After the second wave of fixes

**Runs whose records are lost.** Eleven runs were played on commits between `82f0afa` and `77554442`, and not journalled at the time. This is all that is known of them. None had a wrong answer or lost data.
Seeds 9102 (`--only corrupt`), 9103 (two sites), 6005 and 1828 passed. Seed 9100 failed with [M41](bugs/M41.md), 9101 with [M101](bugs/M101.md) to [M103](bugs/M103.md), 9104 by a mistake of the judge,
6002, 9105 and 9107 with [M104](bugs/M104.md), and 1800 with [M105](bugs/M105.md). Four of the five new judges caught a bug that was planted for them. The judge of starvation had not been tried.

**The list of promises.** [check/promises.md](../check/promises.md) was compared with the list that was frozen at `99beb76`. It lacked twelve of the frozen entries, and some thirty others had lost a clause or were vaguer, so those were restored.
Three entries differ on purpose, since the brief overrides them: 6a and 38b (a silent site is still waited for, and so 6d warns only of suspicions), and 14b (a plain `get` never does without the ledger).
The list now also says that the judge does not compare columns' types, and that it demands only one of the refusals of promise 16.

**The runs.** Each had four cores and the newest commit at its start. The machine's other 20 cores were running tests. A seed was played again only after a fix for its failure.

| Seed | Flags | Commit | Load average | Faults | Outputs compared | Result |
|---|---|---|---|---|---|---|
| 6002 | `--long-cut` | `584bca5a` | 178 | 57 | 202 | Passed |
| 1800 | `--heal` | `584bca5a` | 174 | 57 | 194 | Passed |
| 1841 | `--heal` | `584bca5a` | 223 | 56 | 167 | Passed |
| 9202 | `--with two-sites,faults` | `584bca5a` | 208 | 31 | 179 | Passed |
| 9201 | `--with requests,faults,sick` | `584bca5a` | 212 | 56 | 675 | **Failed:** retiring a site took over 90 s, last for M106 |
| 1843 | | `7d615cf1` | 172 | 54 | 184 | Passed |
| 9200 | `--with requests,faults` | `584bca5a` | 132 | 44 | 1898 | **Failed:** the check's own `strace` hung for 17 minutes, and files piled up meanwhile. Two removals then missed the 90 s, below |
| 9203 | `--long-cut --with faults,wipe-during-removal` | `7eb51b99` | 139 | 60 | 256 | Passed |
| 9204 | `--heal --with requests` | `0c4054b8` | 139 | 49 | 262 | **Failed:** M107: jobs waited for good for a killed load whose repeat had succeeded, and whose rows had then been dropped |
| 1844 | `--heal` | `0c4054b8` | 126 | 56 | 179 | Passed |
| 6001 | `--heal` | `0c4054b8` | 132 | 57 | 139 | Passed |
| 9205 | `--with sick` | `01c45f05` | 114 | 51 | 311 | **Failed:** M108: at a site of two nodes, one that could send nothing to its own site took the lead, and the sound one stood aside |
| 9206 | `--long-cut` | `e7562f87` | 89 | 54 | 228 | Passed |
| 1828 | `--long-cut` | `600aecfa` | 105 | 55 | 176 | Passed |
| 9204 | `--heal --with requests` | `826aeaf9` | 105 | 59 | 303 | Passed |
| 9207 | `--with requests,faults` | `eed24d1f` | 110 | 59 | 430 | **Failed:** only by [a mistake of the judge](changed-tests/second-check.md), which took a right refusal for a wrong one. The mended judge finds nothing in the same record |
| 6005 | `--heal` | `6b2013f7` | 142 | 55 | 168 | Passed |
| 9205 | `--with sick` | `6b2013f7` | 106 | 64 | 335 | Passed |
| 9201 | `--with requests,faults,sick` | `6b2013f7` | 98 | 65 | 680 | Passed |
| 9208 | `--heal` | `5bb4c4dc` | 118 | 54 | 182 | Passed |
| 9211 | | `21c4520a` | 77 | 56 | 163 | Passed |
| 9210 | `--long-cut --with requests` | `21c4520a` | 65 | 55 | 296 | Passed |
| 9209 | `--with faults,sick` | `21c4520a` | 60 | 64 | 403 | Passed |

- **Seed 9201.** The site's rows moved in 66 s, while its heir lost or spoilt six disks. `braid remove` was then refused for 14 s with "a load there has not ended", for a loader that had been killed a second after its start, and that
  the draining site could only have refused. That is [M106](bugs/M106.md). The removal ended 98 s after the drain began. All clients share the operator's 90 s, so twenty of them gave up on jobs that were seconds old, and the run skipped its last steps.
- **Seed 9200.** The tracer that makes reads fail deadlocked, and was killed by hand ([the mend](changed-tests/second-check.md)). The run went on with several times the usual files. The check's own hashing of them, which counts against
  braid's 90 s, took 60 s of a node's removal and 45 s of a site's. The site's removal also met M106. The run counts as failed, but proves no other fault of braid's.
- **Seed 9204.** The logs do not say how far the killed loader had come. A test of the ledger showed the same result for one that had begun its real load, and [M107](bugs/M107.md) fixes that case.
- **Seed 9205.** The ill node could not even dial its own address, so it led a site of no nodes, and two jobs waited until the fault ended. That is [M108](bugs/M108.md).
- **A bug that the check did not see.** The earlier runs left thirteen sandboxes of sleeping mappers behind, which someone noticed on the machine ([M119](bugs/M119.md)). No judge looks for processes that outlive a lab.
  After that fix, seed 9211 still left one sandbox behind, stopped, with 48 MB and no processor time. It seems to have been paused before it asked to die with its node, which was then killed. That breaks promise 44, though the run passed. It is [M109](bugs/M109.md), whose fix no run has played.

**The judge of starvation can fail, but it is blunt.** In a copy of `584bca5a` that was never committed, the scheduler gave a few jobs no slot for a while. With three jobs of any user held for 120 s, seed 9290 **passed**;
its record was not kept, so those may have been jobs that the judge leaves out, such as hogs. With six good jobs held for 150 s, seed 9291 failed `nothing_starves` and nothing else, but the judge named only one of the six.
The others had at most 65 s without a fault, and no later job of their kind and priority that finished 90 s before they did. So a pass does not rule out a job that stands still for two or three minutes while faults fall.

**Conclusion.** In these 23 runs, with 1,268 faults and 8,010 outputs compared, there was no wrong answer, short answer or lost data. All eight seeds that had failed before passed. Of twelve fresh seeds, seven passed and five failed.
Three of those five found M106, M107 and M108, which are all waits, and each passed when it was played once more after its fix. A seed does not fix the timing, so it is the fixes' own tests that prove them.
Seed 9207 was the judge's mistake. Seed 9200 was not played again. The last seven runs, from `6b2013f7` on, all passed, but only three were on `21c4520a`, the newest commit that was played.

**That is far short of the 40 fresh runs on the final code that were wanted,** and one fresh seed in four found a new bug, so more are likely. Two weaknesses of the check remain: its judge of starvation is blunt, and its own hashing
counts against a removal's 90 s.

## A third check: clocks and pins

The check gained exact models of small tables, a sharper judge of starvation and six more judges ([each change](changed-tests/third-check.md)). Each run had four cores of a crowded machine and the newest commit at its start.
Seed 9200 was played once more, since its earlier run had ended in a fault of the check, and any other only after a fix for its failure.

| Seed | Flags | Commit | Load average | Faults | Outputs compared | Result |
|---|---|---|---|---|---|---|
| 9200 | `--with requests,faults` | `995a5ec5` | 168 | 43 | 394 | **Failed:** M320. The new judges also find M321 in its record |
| 9302 | `--with two-sites,faults,tills` | `60faa83f` | 142 | 30 | 193 | Passed, before the judges of clocks and first pins |
| 9301 | `--heal --with faults,wipe-during-removal` | `995a5ec5` | 138 | 58 | 328 | Passed the old judges |
| 9300 | `--with requests,faults,sick` | `995a5ec5` | 133 | 63 | 609 | Passed the old judges |
| 9304 | `--heal --with faults,tills` | `ad745934` | 114 | 57 | 206 | **Failed:** a job was started again for a later load. The mended judge finds M321 and M323 in its record |
| 9303 | `--long-cut --with requests,tills` | `ad745934` | 97 | 60 | 328 | **Failed** by two mistakes of the judge. The mended judge finds M323 in its record |
| 9315 | `--heal --with requests,faults,sick,heir-tills,watch` | `54adbe5f` | 109 | 49 | 528 | **Failed:** M324, whose waiting jobs ended the run early; M321; and M323, in the mended judge |
| 9305 | `--with faults,sick,heir-tills,watch` | `857093fc` | 87 | 60 | 570 | **Failed:** M321; and M323, in the mended judge |
| 9306 | `--heal --with requests,faults,heir-tills,watch` | `857093fc` | 78 | 57 | 466 | **Failed:** M321 |
| 9309 | `--with two-sites,faults,tills` | `d5d3131b` | 89 | | | **Not judged:** the new client found no site to load at, and raised an exception |
| 9307 | `--long-cut` | `26c42de0` | 93 | 56 | 201 | Passed the old judges |
| 9310 | `--heal --with heir-tills,watch` | `ee5b071a` | 74 | 56 | 271 | Passed |
| 9308 | `--with requests,faults,sick,wipe-during-removal,heir-tills,watch` | `3ac7e2e8` | 72 | 67 | 588 | Passed |
| 9311 | `--long-cut --with faults,heir-tills,watch` | `ee5b071a` | 86 | 59 | 343 | **Failed:** M323 twice, for a dropped column and a revert |
| 9309 | `--with two-sites,faults,tills` | `2a2fb89c` | 87 | 32 | 175 | Passed |
| 9200 | `--with requests,faults` | `85e5cd19` | 100 | 57 | 375 | Passed |
| 9312 | `--with requests,faults,heir-tills,watch` | `2a2fb89c` | 100 | 57 | 397 | **Failed:** M325 |
| 9313 | `--heal --with sick,watch` | `85e5cd19` | 100 | 59 | 337 | Passed |
| 9316 | `--with faults,wipe-during-removal,heir-tills,watch` | `114cc617` | 153 | 59 | 264 | **Failed:** M326, for two jobs |
| 9311 | `--long-cut --with faults,heir-tills,watch` | `1ce223d7` | 150 | 60 | 280 | **Failed:** M326, for four jobs; and `removal_loses_no_copy`, below |
| 9318 | `--heal` | `6bc00495` | 124 | 55 | 162 | Passed |
| 9315 | `--heal --with requests,faults,sick,heir-tills,watch` | `114cc617` | 93 | 67 | 662 | **Failed:** M326, for one job |
| 9317 | `--long-cut --with requests,faults,heir-tills,watch` | `6bc00495` | 96 | 59 | 486 | Passed |
| 9319 | `--with two-sites,faults` | `0ebce9b7` | 106 | 30 | 160 | Passed |
| 9322 | `--with two-sites,faults,tills` | `f2acb1af` | 80 | 29 | 188 | Passed |
| 9320 | `--with requests,faults,heir-tills,watch` | `05dc377b` | 80 | 49 | 401 | **Failed:** M328, below |
| 9321 | `--heal --with faults,heir-tills,watch` | `0681075f` | 77 | 56 | 325 | **Failed: a wrong answer,** M327. One job also failed as in M325 and M326 |

- **M320 to M322: one node's clock.** In seed 9200 a node whose clock was 40 days ahead took a job with a deadline of 2 s, and the job never failed. A job's time is that of the node that takes it.
  With that clock three hours out, a deadline comes hours late or at once (M320), `now()` gives another answer (M321), and a job finishes unmarked without a late site's last hour (M322). Each was repeated three times, and not with a right clock.
- **M323: a running job loses what it had pinned.** A load that begins later, at a site that cannot reach the ledger, makes the job start again on today's rows. So it lacks rows that were dropped or replaced meanwhile.
  The old judges went by the pin of the last attempt, and so could not see it. It was repeated three times, and not without that load.
- **M324: `forgo` takes a new lead for a live loader.** It then succeeds, and the killed load goes on holding jobs. It was repeated three times by killing the lead, and not without.
  In seed 9315 the lead changed under a `forgo` too, but the loader had failed on a bad row, and why its load was still open is not known.
- **M325 and M326: the fix of M323 fails jobs.** A job that starts again now fails if rows that it had pinned have gone. It does so even if the load for which it started again is forgone (M325),
  and after a change of driver it starts again for a load that began after its pin (M326). Each was repeated three times, and not without its trigger. The seven jobs that the table puts down to M326 all started again after a takeover;
  when each one's load began was not traced. The judge has no excuse for such a failure.
- **M327: a wrong answer, seen once and not reproduced.** In seed 9321 a job finished with three wrong letters in one row's text. Its only map ran for 0.37 s on a node whose files the check corrupted during that very time.
  The byte may have changed between a split's check and its reading, or between the writing of the map's output and its hashing. Flipping a split's byte after each of its closes gave no wrong row, and the second guess is untried.
- **[M328](bugs/M328.md), seen once, and since traced and fixed.** In seed 9320 a load got no answer and its repeat succeeded. The table was then dropped and loaded at another site, and a job waited for that first load until the run ended.
  Another job was started again for it, and failed because its table had been dropped.
- **`removal_loses_no_copy` in seed 9311 is probably the judge's mistake.** The check rotted one of two other copies after a site's drain, and the removal then left two parts at one site for about a second more.
  But the logs say that a surplus copy of each had been given up 4 and 10 s before the rot, and it can only have been the leaving site's, whose file was still on its disk. So the removal took no copy that the manifest named.
  That is inferred, since no manifest was fetched just then, and the judge is unchanged.

**The judge of starvation.** In a copy of `995a5ec5` that was never committed, six good jobs of seed 9390 got no slot for 120 s. `nothing_starves` named none of them, and `nothing_stands_still` three. Of the others, one was cancelled by its client,
and one finished two batches after 89 s. Nobody asked for the status of the last, since its client was waiting for another; `--with watch` was added for that.

Of these 27 runs, 13 passed, four of them before the judges of clocks and first pins existed. The last met M325 to M328, and one of them a wrong answer. None lost confirmed data.

### After the fixes of M325 and M326

The three seeds that had failed by those bugs were played once more, and then fresh ones. Neither commit has the fixes of M327 and M328. The check was not changed.

| Seed | Flags | Commit | Load average | Faults | Outputs compared | Result |
|---|---|---|---|---|---|---|
| 9316 | `--with faults,wipe-during-removal,heir-tills,watch` | `657cae7e` | 124 | 58 | 275 | **Failed:** `no_file_counts_twice` and `removal_loses_no_copy`, both probably the judge's mistakes |
| 9311 | `--long-cut --with faults,heir-tills,watch` | `657cae7e` | 110 | 59 | 357 | **Failed:** M330, for one job; and a mistake of the check's client |
| 9312 | `--with requests,faults,heir-tills,watch` | `657cae7e` | 104 | 53 | 342 | Passed |
| 9341 | `--with requests,faults,heir-tills,watch` | `6b024542` | 52 | 58 | 415 | Passed |
| 9340 | | `6b024542` | 56 | 54 | 172 | Passed |

- **M330: a revert fails a running job.** In seed 9311 a replacement got no answer, its repeat succeeded, a job pinned the table, and the same site reverted the replacement. The job started again as if that site were still loading, and failed.
  On a small cluster, with a failed load of a partition that the job does not read, 16 of 16 jobs failed so, and none of 8 without that load.
- **The client's mistake in seed 9311.** To undo a replacement it reverts every standing load of the partition at that site. One of those had just been inherited from a retiring site and had replaced nothing, so braid rightly refused.
- **`no_file_counts_twice` in seed 9316.** A copy of loaded files healed their load and added no row, where the judge wants a refusal. One of the load's two holders had been wiped, the logs show no new copy, and the other had been down for 20 s.
  [Healing](../docs/reloading.md#heal-a-lost-load) is documented for nodes that are only down, but the judge excuses it only after read errors.
- **`removal_loses_no_copy` in seed 9316** is like the earlier case in seed 9311. Surplus copies of the output had been given up 10 to 13 s before the check rotted another site's, and a part was at one site for some 3 s after the removal.
  That the leaving site's file was one of those is again inferred from the logs.
- **M329, a wrong answer,** was found beside these runs, by [attacking the fix of M325](bugs/M325.md#attempts-to-break-it). The check has no such request.

**Conclusion: the check does not pass yet.** Of these five runs, three passed, among them both fresh seeds; there was no time for a third. In 282 faults and 1,561 outputs compared, no answer was wrong and no confirmed data was lost.
No job failed as in M325 or M326, but one failed by M330, and the check's own mistakes above are not mended. No run was played after a fix for M327 to M330.

One more run is not in the tables above. The reviewer of the changed tests played seed 9330 once, on `6f2bb64b` ([the account](changed-tests/third-check.md)). It **failed** `failures_have_cause`, for a job that started again after a replacement.
That looks like M326, but it was not traced, and the seed was not played again after that fix.

## A fourth check: late replacements

Each run had four cores of a very crowded machine, and the newest commit at its start. The first three were played before [four mistakes of the check were mended](changed-tests/fourth-check.md).
Seeds 9320, 9321 and 9330 were played once more, since their bugs had been fixed, and the others are fresh. The first flags of seed 9330 were not recorded, so these may differ.

| Seed | Flags | Commit | Load average | Faults | Outputs compared | Result |
|---|---|---|---|---|---|---|
| 9321 | `--heal --with faults,heir-tills,watch` | `c0ecb245` | 379 | 58 | 235 | **Failed** by the check's own mistake, before it was mended: a till reverted an inherited load |
| 9320 | `--with requests,faults,heir-tills,watch` | `c0ecb245` | 382 | 50 | 290 | **Failed:** `work_goes_on`. A sort took over 90 s under a cut link; see below |
| 9400 | `--long-cut --with requests,faults,sick,wipe-during-removal,heir-tills,watch` | `c0ecb245` | 281 | 56 | 617 | **Failed:** `work_goes_on`. Three sorts took over 90 s under a cut link; see below |
| 9330 | `--with requests,faults,heir-tills,watch` | `2dc6f94e` | 207 | 55 | 340 | **Failed:** M680, for one job |
| 9401 | `--heal --with faults,wipe-during-removal,heir-tills,watch` | `2dc6f94e` | 228 | 56 | 186 | Passed |
| 9402 | `--with two-sites,faults,tills` | `7a5ad4d8` | 223 | 30 | 135 | Passed |
| 9403 | `--heal --with requests,faults,heir-tills,watch` | `44f95b6e` | 176 | 61 | 420 | Passed |
| 9404 | `--long-cut --with faults,heir-tills,watch` | `44f95b6e` | 196 | 55 | 251 | **Failed:** M680, for one job |
| 9405 | `--with sick,tills,watch` | `b0c87b44` | 213 | 59 | 333 | Passed |
| 9406 | `--with requests,faults,wipe-during-removal,heir-tills,watch` | `4ccd289a` | 153 | 56 | 312 | Passed |
| 9407 | `--with two-sites,tills` | `4ccd289a` | 180 | 31 | 102 | Passed |
| 9408 | `--only corrupt` | `a8eaaddb` | 143 | 53 | 150 | **Failed:** M680, for one job; and M681 |
| 9409 | `--with faults,heir-tills,watch` | `a8eaaddb` | 151 | 56 | 220 | **Failed:** M680, for one job |
| 9410 | `--heal` | `2bc61344` | 111 | 55 | 156 | Passed |
| 9411 | `--with two-sites,faults,tills` | `0f97be98` | 151 | 32 | 142 | Passed |
| 9412 | `--with two-sites,faults,tills` | `0f97be98` | 144 | 32 | 138 | Passed |

- **M680: one replacement fails a job.** A site begins `braid load --replace` at about the time of a job's pin, and its notice reaches the ledger late. The job starts again for it, and then fails because the pinned rows have been replaced.
  Unlike in [M721](bugs/M721.md), there is no second load. On a small cluster 6 of 6 jobs failed if the site was cut off, and none of 6 if the load began 8 s after the pin. With no fault but a loader that was killed and repeated, 17 of 97 failed, and none of 85 without the kill.
  In seeds 9330 and 9408 a loader had been killed so. In seeds 9404 and 9409 the load began after the job was seen running, at a site that was cut off, and the driver then changed. Why it was taken for an earlier load was not traced.
- **M681: a rotten copy that no manifest names is never deleted.** In seed 9408 five parts stayed at a third site for over six minutes. Only a sound copy is adopted, and only an adopted one can be given up.
  With such a copy put on a stopped node's disk by hand, it was still there after 90 s in both tries, and a sound one went after 22 s.
- **The sieges of seeds 9320 and 9400** failed in the same two minutes, while a night of 1,000 nodes ran on the same cores and the machine's load average was over 1,000. In both labs the ledger's reads timed out, and a status took up to 10 s at the median.
  The logs show that the four jobs finished later, and no other siege failed. So the machine is the likely cause, but that is not proved, and both runs count as failed. Both skipped their last steps, so they do not show that every job ended.

**Conclusion: the check does not pass yet.** Of these 16 runs, 9 passed. In 795 faults and 4,027 outputs compared, no answer was wrong and no confirmed data was lost. M327, M328 and M330 did not show again.
No run was played after a fix for M680 or M681. With a fix of M680, none of 6 jobs failed on the small cluster with the cut, and none of 42 with the killed loader. That fix gave other jobs the wrong version and was undone, so [M680](bugs/M680.md) is open.

## The last check

All seeds are fresh, and none was played again. `efa15f85` had the fix of M680, and the later commits have its undoing. After `416b3c93` no code of the product changed.
Forty runs were wanted and 17 were played. Six of them shared their cores with the whole test suite, 300 random worlds and a hundred power cuts, which was a mistake: each should have four cores of its own.

| Seed | Flags | Commit | Load average | Faults | Outputs compared | Result |
|---|---|---|---|---|---|---|
| 9500 | `--heal --with requests,faults,heir-tills,watch` | `efa15f85` | 136 | 60 | 439 | Passed |
| 9504 | `--long-cut --with requests,faults,sick,wipe-during-removal,heir-tills,watch` | `efa15f85` | 145 | 61 | 906 | Passed |
| 9503 | `--with requests,heir-tills,watch` | `efa15f85` | 408 | 56 | 426 | Passed |
| 9604 | `--long-cut --with requests,faults,sick,wipe-during-removal,heir-tills,watch` | `002f8d58` | | | | **Not judged:** the check's own process died after 526 s, and the cause was not found |
| 9620 | `--heal --with requests,faults,heir-tills,watch` | `002f8d58` | 550 | 46 | 282 | **Failed:** `nothing_starves` and `work_goes_on` |
| 9610 | `--with requests,faults` | `002f8d58` | 506 | 55 | 360 | **Failed:** `nothing_starves`; and `reports_are_true`, for a job that waited 17 s with no reason given |
| 9600 | `--heal --with requests,faults,heir-tills,watch` | `002f8d58` | 499 | 46 | 721 | **Failed:** `work_goes_on` |
| 9615 | `--long-cut --with requests,tills` | `002f8d58` | 493 | 45 | 474 | **Failed:** `work_goes_on`; and `failures_have_cause`, for two jobs as in M680 and one more, below |
| 9612 | `--with faults,sick,tills,watch` | `002f8d58` | 422 | 51 | 438 | **Failed:** `work_goes_on`, in three sieges |
| 9603 | `--with requests,heir-tills,watch` | `002f8d58` | 264 | 62 | 368 | Passed |
| 9623 | `--with requests,heir-tills,watch` | `002f8d58` | 137 | 59 | 439 | Passed |
| 9700 | `--heal --with requests,faults,heir-tills,watch` | `edc9fe11` | 240 | 56 | 353 | Passed |
| 9703 | `--with requests,heir-tills,watch` | `edc9fe11` | 233 | 58 | 442 | **Failed:** one job as in M680 |
| 9800 | `--with two-sites,faults,tills` | `416b3c93` | 142 | 32 | 106 | Passed |
| 9803 | `--with two-sites,faults` | `416b3c93` | 139 | 29 | 80 | Passed |
| 9802 | `--heal` | `416b3c93` | 70 | 55 | 203 | **Failed:** one job as in M680 |
| 9801 | | `416b3c93` | 65 | 52 | 181 | Passed |

- **Slow jobs.** All five runs with a load average of over 420 failed the judges of progress, and none of the others did. In the two whose records were read, jobs went on running, slowly. So the machine is the likely cause, but that is not proved.
  The 17 s of seed 9610 were not traced.
- **"As in M680"** goes by the job's table and its error. Whether each was [M680](bugs/M680.md) or [M721](bugs/M721.md) was not traced.
- **The other job of seed 9615** read a whole day, and waited for a failed load until its deadline. Just before, a loader at that site had lost its node as it began, and its repeat had failed on a bad file.
  A loader that never says what it has found holds the whole table, which would explain it, but that was not traced either.

**Conclusion: the check does not pass.** Of these 17 runs, 9 passed, 7 failed and one was not judged. In 823 faults and 6,218 outputs compared, no answer was wrong and no confirmed data was lost.
On a machine that is not overloaded, what fails it is a job that starts again for a late replacement, which is open.

### Beside it

| What | Commit | Result |
|---|---|---|
| `J1_random_late_sites.py --seed 56000 --worlds 300` | `ccbbc815` | One short answer, which is [M930](bugs/M930.md) and open. No sound night waited |
| `K1_power_cuts.py --seed 8400 --cuts 100` | `ccbbc815` | It broke off after 68 cuts, as the script's own folder for downloads was full. Nothing acknowledged had been lost by then |
| `K1_power_cuts.py --seed 8401 --cuts 35` | `edc9fe11` | Nothing acknowledged was lost |
| `internal/sim`, `-run Chaos -first 62000000 -seeds 38000`, which is 102,127 seeds of all kinds | `c0ecb245` | No wrong answer. In one seed and its twin a job ended late, which is [M770](bugs/M770.md) and fixed |
| The same from `-first 63000000` | `3186d4d7` | No wrong answer. In one seed a job ended late, which is [M931](bugs/M931.md) and open |
| 20,381 mutated queries | `c0ecb245` | [Four differed](strict-binder.md#a-third-twenty-thousand): two bugs that are fixed, one with two right answers, and one mistake of DuckDB's |
| 20,576 more, from seed 42000 | `3186d4d7` | Four differed: [M932](bugs/M932.md), two as in [M933](bugs/M933.md), which are open, and the one with two right answers again |
| `check/churn.py`, seed 84001, on 1,000 nodes | `c0ecb245` | All 200 jobs finished, and every answer was right |
| A drain of 5,000 loads in 1,000 tables, at 240 ms ([C7](bugs/C7.md)) | `ccbbc815` | It was broken off after 70 minutes, a third of them on an overloaded machine, with 192 tables and 34 loads of the large one still to move. A removal was rightly refused, and 11 tables had the right sums |

### Four runs that the tables lack

A tester and an engineer played these beside their own work, and their records were not kept. Two seeds were thus played twice, and a second run clears no failure of a first.

| Seed | Flags | Build | Result |
|---|---|---|---|
| 62001 | `--with requests,faults,tills` | `c0ecb245` | **Failed:** `work_goes_on` and `nothing_starves`, at a load average of 380 and on shared cores. No answer was wrong. Overload is likely, and not proved |
| 62001 | the same | `c0ecb245`, with the check of `b0c87b44` | Passed, with 54 faults and 395 outputs compared |
| 9321 | `--heal --with faults,heir-tills,watch` | with the fix of [M327](bugs/M327.md) | Passed, with 56 faults and 356 outputs compared |
| 9321 | none | the same | **Failed:** two jobs had to start again and found their pinned rows replaced, as in M680; that was not traced. No answer was wrong |

## The five rules

Five rules replaced five guesses, and this checker wrote none of them. It did read the driver's and the loader's code, to see what a status shows of a provisional pin and what a broken try owes.
[The changes to the check](changed-tests/recorded-check-five-rules.md) have their own page. All seeds are fresh, and none was played again.
They ran one at a time, on four cores of a machine of 32 that others were using. The checker's own builds and tests shared those four during the first seed.

| Seed | Flags | Product | Check | Faults | Outputs compared | Seconds | Load average | Result |
|---|---|---|---|---|---|---|---|---|
| 12001 | `--with requests,faults` | `2fbd5032` | `2fbd5032` | 60 | 397 | 954 | 70 at the end, 174 at most | Passed. Its history also passes the stricter judges of progress |
| 12002 | `--with two-sites` | `2fbd5032` | `6f610718` | 32 | 94 | 215 | 65 at the end | Passed |
| 12003 | `--with tills,watch,failed-loads` | `2fbd5032` | `6f610718` | 57 | 250 | 734 | 70 at the end, 131 at most | Passed |

- **Cost.** Seed 12001 kept its four cores busy for its first ten minutes. Samples every 20 s showed at most 4.9 GB of memory, 0.6 GB in the lab and 0.4 GB in the run's folder. Seed 12003 took up to 5.9 GB of memory.
- **Margins.** Of the 90 s that are allowed, the slowest job used 35 s between faults in seed 12001, and 50 s in 12003. A siege of 12003 took 60 s. So a machine that is half as fast would fail the judges of progress.
- **What the rules met.** In seed 12001, jobs waited on provisional pins, for failed loads and for deleted attached files, and 14 started again by themselves. None failed as in M680.
  In seed 12002, three submissions were recorded but not confirmed.
- **What they did not meet.** No spoilt load of seed 12003 needed a second try, so only a unit test has run the client's new `forgo --loader`. Commits after `2fbd5032` were not played.

## The merged rules

**Conclusion: the check does not pass yet.** Of 18 runs, 16 passed and 2 failed; none was broken off. In 790 faults and 3,469 outputs compared, no answer was wrong and no confirmed data was lost.
Both failures were waits. The first is fixed (M951). The second is a race between `braid attach` and a job's listing (M1400), which was open at `e7d6d2ca`, the last commit that was played.

A checker (a model) that wrote none of this round's product played these. All seeds are fresh, and none was played again. Each had four cores of its own, a frozen copy of the check, and a binary of the same commit.
It loosened no judge. It made [the clients' remedy for a late search](changed-tests/debts.md) stricter, which all seeds but the first have.

| Seed | Flags | Commit | Faults | Outputs compared | Seconds | Load average | Result |
|---|---|---|---|---|---|---|---|
| 13001 | `--with requests,tills,watch` | `f4ef7c16` | 56 | 344 | 839 | 50 | **Failed:** `reports_are_true`, for one job that gave no reason for its wait |
| 13002 | `--heal --with faults` | `4b7513fc` | 56 | 227 | 629 | 31 | Passed |
| 13003 | `--with two-sites,faults,tills` | `51d72429` | 29 | 144 | 227 | 36 | Passed |
| 13004 | `--with two-sites,requests,watch` | `51d72429` | 32 | 129 | 160 | 34 | Passed |
| 13005 | `--with two-sites` | `51d72429` | 30 | 92 | 182 | 37 | Passed |
| 13006 | `--with two-sites,faults` | `51d72429` | 30 | 189 | 215 | 35 | Passed |
| 13007 | `--with two-sites,tills` | `51d72429` | 29 | 131 | 138 | 38 | Passed |
| 13008 | `--with two-sites,requests` | `51d72429` | 30 | 152 | 147 | 38 | Passed |
| 13009 | `--with two-sites,watch` | `51d72429` | 32 | 87 | 177 | 36 | Passed |
| 13010 | `--with two-sites,tills,watch` | `51d72429` | 30 | 89 | 158 | 37 | Passed |
| 13011 | | `e7d6d2ca` | 42 | 117 | 411 | 272 | **Failed:** `work_goes_on`, for one job that waited for a file whose deletion had been accepted |
| 13012 | `--heal` | `e7d6d2ca` | 56 | 175 | 520 | 204 | Passed |
| 13013 | `--long-cut` | `e7d6d2ca` | 55 | 144 | 637 | 143 | Passed |
| 13014 | `--with requests` | `e7d6d2ca` | 55 | 339 | 750 | 101 | Passed |
| 13015 | `--with faults` | `e7d6d2ca` | 55 | 252 | 712 | 114 | Passed |
| 13016 | `--with sick` | `e7d6d2ca` | 59 | 319 | 754 | 101 | Passed |
| 13017 | `--with heir-tills,watch` | `e7d6d2ca` | 56 | 219 | 576 | 172 | Passed |
| 13018 | `--with tills,watch,failed-loads` | `e7d6d2ca` | 58 | 320 | 720 | 112 | Passed |

The load average is the whole machine's, over a run's last five minutes. The checker's own builds and unit tests shared the cores of seeds 13003 and 13005, and those of 13001 for about five minutes, which include its failure.
Seeds 13011 to 13018 ran at once. The checker's trials of the race used the cores of those that had ended.

The clients settled a late search three times: by a repeat in seeds 13013 and 13016, and by a forgo in 13018. Each had a broken try and a fault, but no log was found that shows the notice arrive.

### Seed 13001: a wait without a reason

A job on `daily` had waited for a late site since 224 s, and four statuses had said so. Its driver was at pune, which has one node.

| At | |
|---|---|
| 340 s | Pune is killed, with two other sites |
| 349.3 s | A status says `waiting`, and gives no reason. The node takes the job over 0.2 s later |
| 350 s | Pune is killed again, and takes the job over again at 354 s |
| 357 to 369 s | Oslo, with two of the five voters, is killed, and two of pune's links are cut for a while. No status is answered, so the ledger seems to have no majority |
| 371.0 s | A status that was asked at 366.5 s says `waiting`, and gives no reason |
| 373 s | The job starts to run. It finishes at 390 s, with the right answer |

**Both the product and the judge have a part in it.** A lead gives no reason for a job that it has not yet taken over (`answer` in `driver/status.go`), nor until its first look at the job's input has ended (`begin` in `driver/attempt.go`).
That look needs the ledger, so it lasted through the outage. The judge allows such a moment, but takes two silent statuses for one silence, even with a new driver and an outage between them.
No status showed one driver to be silent twice. The 17 s of seed 9610 may have been the same.

The product now gives a default reason ([M951](bugs/M951.md), `88f0eb73`). With that, every waiting job has some reason, and the judge could hardly fail.
So from `62baa50d` it takes the default for silence too, unless faults explain all but 15 s of it. An empty reason is judged as before.

### Seed 13011: an older listing undoes `braid attach`

| At | |
|---|---|
| 298 s | A job is submitted on `gates`, and lima begins to list its folder, which has a new file |
| 304.7 s | The client deletes that file, and repeats `braid attach`, as the documents say |
| 306.871 s | The attach succeeds, with four files. It finds the folder as it was last recorded, so it writes nothing |
| 306.876 s | The job's listing, which had read the file, is recorded with it |
| 313 s | The job's task misses the file, and the job lists again. From then on it waits, since lima "has lost rows" |

**The product is at fault.** A listing is refused only if another has been recorded since it began, and an attach that changes nothing records none (`isNew` in `attach/list.go`).
The wait is on the safe side and names its remedy, but the user had just applied that remedy.

| Trial on real nodes | Tables whose jobs waited |
|---|---|
| As it is, with the deletion at 42 instants, at round trips of 200 and 300 ms | 0 of 42 |
| With a sleep of 4 s before a job's listing is recorded | 4 of 4; a second attach released each |
| With that sleep, and with `byUser` in `isNew`, so that a user's attach is always recorded | 0 of 4 |

So the cause is shown, and so is a fix of one line, which the checker did not land. The tests of `run/attach` pass with that line; no others were run. It is [M1400](bugs/M1400.md).

## Slices and the short way

**Conclusion: all seven runs passed,** with 356 faults and 1,772 outputs compared. Commits after `ad5932b2` were not played. They include merged aggregates, collated keys, and a change to when a job that looks small is reported as running.

A checker (a model) that wrote none of slices, the short way or direct reads played these. It did write the fix of [M1760](bugs/M1760.md), which every run has, and which nobody else has reviewed.
All seeds are fresh, and none was played again. No judge was loosened.

### What was added to the check

No client's job recurred on a window of dates, and nothing counted slices or the short way. `--with shortcuts` adds [two clients](../check/README.md#further-requests-and-faults) and three lone nights with a fault each.
It also adds the judges `windows_are_current` and `direct_reads_are_whole`, which doctored histories test. The counts below come from `braid explain`, which is not asked about every job.

Two short trials had only the new clients, in the worlds of seeds 3 and 4. The first failed by the check's own mistake: it used `random()`, which braid refuses. The second passed, with 15 faults.

### The runs

| Seed | Flags | Commit | Faults | Outputs compared | Jobs that read slices | Those with a fault under them | Jobs on the short way | Seconds | Load average | Result |
|---|---|---|---|---|---|---|---|---|---|---|
| 14001 | `--with shortcuts,requests,watch` | `3e335a06` | 63 | 476 | 17 | 7 | 70 | 780 | 70 | Passed |
| 14002 | `--heal --with shortcuts,faults` | `3e335a06` | 59 | 213 | 6 | 1 | 20 | 706 | 83 | Passed |
| 14003 | `--with shortcuts,tills` | `3e335a06` | 56 | 333 | 13 | 4 | 47 | 726 | 79 | Passed |
| 14004 | `--with shortcuts` | `ad5932b2` | 62 | 300 | 4 | 3 | 53 | 643 | 94 | Passed |
| 14005 | `--heal --with shortcuts` | `ad5932b2` | 57 | 251 | 7 | 4 | 14 | 686 | 93 | Passed |
| 14006 | `--with two-sites,tills` | `ad5932b2` | 29 | 82 | 0 | 0 | 2 | 188 | 111 | Passed |
| 14007 | `--with two-sites,faults` | `ad5932b2` | 30 | 117 | 0 | 0 | 4 | 192 | 107 | Passed |

The load average is the whole machine's, over a run's last five minutes. Each seed was pinned to four cores.
The full test suite shared those of seeds 14001 to 14003 for their first nine minutes, and the load reached 256.

### What reading found

The checker read the short way, the write that submits a job, kept verdicts, the mirror of tables, the rule for slices, a load's shorter commit and direct reads. It did not read the changes to the kernel or to packing.

- **M1760** is the one hole that it could show.
- **Rule 4 holds on the short way**, by [this argument](changed-tests/short-way.md#review).
- **One attempt can have two drivers in one epoch, one after the other.** A repeated submission abandons the attempt that the first began ahead, and so does a change of lead. If that attempt's record then comes, it is driven again without a claim.
  A confirmation that was sent unasked to the first driver could then look younger than it is. Labels keep the answer right. This was not shown, and not changed.

### What is not covered

- Few jobs read slices, and no fault is aimed at a slice's own job, at its files or at its two sites.
- No window meets a revert, a dropped column, an expiry or a site that retires.
- Nothing counts the jobs that began ahead of their record, or those that two sites reduced.
- A direct read is only of a whole output, through `braid sql`, while nothing replaces it. Flight SQL is not used.

## Concurrent writers

**Conclusion: five runs passed and two failed.** In 362 faults, no answer was wrong, and none of 352 confirmed writes was lost or doubled.
One failure was a job that took 98 s where 90 are allowed. Crowded cores are the likely cause, but that is not proved. The other was the open bug [M681](bugs/M681.md), which only takes room.

A checker (a model) that wrote none of this round's product played these. To write its clients it read the documents, and also the code of `braid submit`, of deferred jobs and of conflicts.
All seeds are fresh, and none was played again. No judge was loosened, but the older ones pass over compactions, which no client submits. The new ones fail a run in which one fails.

### How writes are judged

`--with writers` adds [five clients](../check/README.md#further-requests-and-faults) and the five judges of `check/writes.py`.
The older check of SQL tables has one client, so it knows the order of the statements. Concurrent writers have no known order.

| Option | Outcome |
|---|---|
| Replay the statements in DuckDB, in the order that braid reports | Not built. It would take braid's word for the thing that is in doubt |
| A counter that each update raises | Not built. A lost update and a doubled one would cancel out |
| Each row lists the statement that added it, and those that updated it | Chosen. One read shows which statements took effect, how often and in what order, also those that were never answered |

27 tests give the judges sound and doctored histories. The last read of seed 15005 was also doctored three times, to lose an insert, double one and lose an update. Each was caught.
One trial had only the new clients, in the world of seed 3, and passed.

### The runs

| Seed | Flags | Commit | Faults | Outputs compared | Writes confirmed | Those with a fault before that | Writes failed or cancelled | Reads of the table | Seconds | Load average | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 15001 | `--with shortcuts` | `43b0ef33` | 43 | 168 | 0 | 0 | 0 | 0 | 459 | 156 | **Failed:** `work_goes_on` |
| 15002 | `--with writers,shortcuts` | `2316f84f` | 57 | 232 | 56 | 30 | 9 | 48 | 556 | 81 | Passed |
| 15003 | `--heal --with writers,faults` | `0099f805` | 58 | 306 | 99 | 46 | 10 | 67 | 653 | 75 | Passed |
| 15004 | `--with two-sites,writers` | `ebe42d95` | 29 | 100 | 11 | 10 | 1 | 13 | 160 | 73 | Passed |
| 15005 | `--with writers,shortcuts` | `f5fc698a` | 57 | 245 | 63 | 26 | 7 | 45 | 624 | 63 | Passed |
| 15006 | `--heal --with writers,shortcuts,faults` | `46e47c4b` | 63 | 299 | 58 | 45 | 8 | 45 | 707 | 36 | Passed |
| 15007 | `--with writers` | `535cdced` | 55 | 217 | 65 | 29 | 7 | 44 | 616 | 36 | **Failed:** `only_surplus_goes` |

Of the confirmed writes, 173 were acknowledged more than once, 78 were in folders and 26 followed a retry. 38 statements lost a race. Six compactions finished, and one was cancelled.
Each seed was pinned to four cores, which other work could use too. The load average is the whole machine's.

### Seed 15001: a sort outlasts a siege

Three sorts must finish within 90 s while a link is cut. Two took 54 and 80 s. The third, at priority 0, was published after 98 s, when the link had been back for some 6 s.
The run then skipped its steps after the rounds, so that job's answer was never compared.

| Seconds after its submission | |
|---|---|
| 4 to 22 | Its map waits at lima, whose two slots are busy with other jobs |
| 25 to 70 | Its combine at lima, which needs 0.04 s of processor time, is unfinished. The log suggests that it was paused from 35 s on. Jobs of priority 5 and another user's sleeping mappers have that node's slot in turn. A second try on the other node takes 0.8 s |
| 71 to 92 | The exchange runs around the cut link. All groups are reduced by 84 s, and five of seven have their second copies by 92 s |

**The checker crowded its own cores.** It ran its trial, a second cluster, on them for the first 69 s of that siege, beside this seed's 14 nodes.
The median combine took 0.05 s before the clients began, and 0.8 to 1.4 s during the siege. It took 0.15 to 1.0 s later in the run, partly beside the checker's unit tests.
The logs show no lost task and no wrong rule, so no bug was filed. They do not prove that the job would have been in time on free cores.

### Seed 15007: a rotten stray copy stays

A job that finished at 133 s left a third copy of a part at oslo. Its manifest named bern and lima, and later lima and kyiv. Oslo's log shows that this copy was corrupt before the job ended.
It was still there at 512 s, when the check's patience ran out, and no look found it sound. Lima and kyiv had sound copies.
It went at about 560 s, after a dark site had made braid copy the part to oslo and then drop it. That is [M681](bugs/M681.md), which has a reproduction. No other judge found anything in this run.

### What is not covered

- The table is small, so a statement has one small file. No DELETE, TRUNCATE, MERGE that inserts, or table without partitions is played, and nothing writes through Postgres.
- The table is never replaced or renamed under its writers. Few compactions run, since it seldom rests.
- A folder's nights never overlap or fail, and there is no backfill.
- The judges of starvation and of copies do not follow the writers' jobs. Those must only end, and the table must be read after a site's loss.
- No grant is revoked, and no region is declared.

## Deletes, Postgres writes, residency and grants

**Conclusion: all three runs passed,** with 180 faults and 831 outputs compared. They show that the wider check works, and are too few to say much about braid. Commits after `1e92b5c6` were not played.

A checker (a model) that wrote none of the product played these. Beside the documents it read the handlers of direct reads, how pieces code text, and braid's own test of residency.
All seeds are fresh, and none was played again. No judge was loosened. A run now has all the features by default, so an older seed needs `--with nothing` for its older workload.

### The design

The check declared no region, revoked no grant, deleted no row and wrote nothing through Postgres. A run could also pass though no job had read a slice.

| Question | Not chosen | Chosen |
|---|---|---|
| How to find a value on a disk | Braid's own readers, which share its assumptions. Plain `grep`, which compression defeats | Decode every zstd frame of every file. Emails are over 64 bytes and compress well, which keeps pieces from their other codings |
| How to know that the search sees | Ending the rule in each run, which would end what is being judged | It must find the mark in the region's own input, outputs, pieces and logs |
| When to revoke | During the faults. A site that is cut off may go by its old grants, so the record could prove little | Before them, after that user has read the table at each site of the region |
| Where to delete | In the writers' table, whose judges need rows never to go | In a second table, judged by the span in which each statement can have taken effect |
| How to prove that a read had no job | The list of jobs, in which many reads have the same text | The audit log of the reader's site, during that call |

**A wrong guess.** The first trial took any scratch file that was not Parquet for a piece. Its "piece" with a mark had the hash of a load's file, so it proved nothing. A piece is now known by its first bytes.

### The runs

Two trials had only the new clients. The first, in the world of seed 3, passed. The second, in that of seed 6, ended the rule and granted the table again on purpose, and **failed as it had to**.
The judges found 16 marked files outside the region, 74 marked or unrefused replies there, and 12 answers to the revoked user.
`work_goes_on` also failed three times. That was not traced; each of the three sites had a client waiting for an error that was no longer withheld.

| Seed | Flags | Product | Faults | Outputs compared | Jobs on slices | On the short way | Reads with no job | Deletes and truncations | Postgres writes | Refused outside the region | Refused for a grant | Seconds | Load average | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 16001 | | `0ec8e821` | 59 | 245 | 15 | 18 | 72 | 5 | 9 | 25 | 83 | 600 | 205 | Passed |
| 16002 | | `0ec8e821` | 61 | 281 | 32 | 43 | 82 | 8 | 17 | 33 | 109 | 843 | 80 | Passed |
| 16003 | `--heal` | `1e92b5c6` | 60 | 305 | 23 | 37 | 71 | 13 | 15 | 25 | 84 | 607 | 48 | Passed |

Each seed was pinned to four cores, and the load average is the whole machine's. Unit tests or a small lab shared the first minute of 16001 and of 16002. The search took 21 s of processor time in 16001.
In 16002 and 16003 the site that was wiped last was one of the region's.

Reading the check after 16001 found three ways to a false alarm, none of which had shown. So one small job now runs before the load, and a dark spell without proof is drawn again.
`get --unconfirmed` may also give the table's one earlier version, as promise 14a allows.

### What is not covered

- In all three runs the wiped site came back. Only a trial by hand removed a site of the region by force, and then read an output and dropped its tables.
- The search can miss a file that lives for under half a second. It sees no links, memory or encrypted spills, and no number is marked.
- No rule or grant changes during a fault, and no site of the region is drained. Nothing uses Flight SQL.
- A run has only 5 to 13 deletes and truncations, of which four run without rivals.

## Seeds 16101 to 16112

The fixes of M2090 and M2100 to M2102 came after these runs.

**Conclusion: nine of twelve runs passed, with 737 faults and 3,317 outputs compared in all. No answer was wrong, and nothing confirmed was lost.**
One run missed the 90 s limit on a job, which is a true failure and is not mended. Two were false alarms of the judge, whose rules were then replaced.

A checker (a model) that wrote none of the product played these, each on four cores and from a fixed copy with its own build. Sixteen were planned, and time allowed twelve. No seed was played again.

| Seed | Flags | Product | Faults | Outputs compared | Seconds | Result |
|---|---|---|---|---|---|---|
| 16101 | | `a99cbe1c` | 59 | 286 | 780 | Passed |
| 16102 | `--heal` | `a99cbe1c` | 68 | 308 | 739 | Passed |
| 16103 | `--with features,requests` | `a99cbe1c` | 42 | 326 | 629 | **Failed:** `work_goes_on`, and `incomplete` |
| 16104 | `--heal --with features,faults` | `a99cbe1c` | 65 | 326 | 957 | Passed |
| 16105 | | `a99cbe1c` | 63 | 177 | 844 | Passed |
| 16106 | `--heal` | `d2376f59` | 61 | 229 | 627 | Passed |
| 16107 | `--with features,sick` | `719a8eae` | 64 | 474 | 1,003 | **Failed:** `late_sites`, a false alarm |
| 16108 | `--heal` | `719a8eae` | 63 | 238 | 726 | Passed |
| 16109 | | `8f5b8539` | 64 | 251 | 726 | **Failed:** `removal_loses_no_copy`, a false alarm |
| 16110 | `--heal` | `c347b5a1` | 62 | 227 | 652 | Passed |
| 16111 | | `c347b5a1` | 64 | 240 | 774 | Passed |
| 16112 | `--heal` | `c347b5a1` | 62 | 235 | 823 | Passed |

All twelve results are those of the unchanged judge. The checker's own builds and tests shared the cores of 16104 and 16112 for about two minutes each.

### Seed 16103: a sort outlasts a siege again

As in seed 15001, a sort of priority 0 had 90 s under a cut link, and took 101 s. Its pieces had all crossed the links after 15 s.
Three of its four groups were placed at bern, which has one node with two slots, and the first of them was reduced there 70 s later.
In those 70 s bern finished 212 tasks of 68 other jobs. Ten of those had priority 5, and 26 had the sort's priority and were submitted after it.
Least work first allows that order. A reduce that needed 0.03 s of processor time took 0.9 s, so the four cores were far too few for the further clients of `requests`.

The logs show no lost task, so no bug was filed. They do not prove that the job would have been in time on more cores, nor say why its groups stayed at the busy site.
The job's history also misleads: it puts 44 s down to the link from bern to oslo, and for most of that time bern had reduced nothing to send. That was not traced.
The run has no record of a site's wipe, and lacks the proofs of a truncation through psql and of a dark spell in the region.

### Seed 16107: a partial job leaves a dark site out

The judge said that a job and its reader lacked a lot which lima had loaded 3 s earlier. The job had `--allow-partial`, and lima was cut off when it was pinned.
Lima also counted as behind, since a killed try of that load still stood as unfinished. Both outputs were marked: "was out of reach, so none of its rows were read".
[The manual](../docs/waiting.md#partial-results) says that such a site is left out altogether, and said so before this round. A job without the flag waited.

The judge now lets a site's lots be missing only if the mark has those words. It then demands that a fault had struck that site while the job could be pinned, and that the output has none of the site's rows.
`partial_marks` still demands that the job allowed this, and that the site was behind. Six doctored histories fail as they must. The kept record has no violation under the new rule.

### Seed 16109: a removal under a running job

The judge said that removing oslo left parts of a job sound at lima alone. The removal ended at 322 s, and the logs show that the job was published at 326 s.
By 327 s each of its 23 parts was sound at two sites, by the check's own hashes. So those files were no output yet, and braid copied them again before it finished.
The judge already passed over a job that a reply showed running after the removal. No reply did here, because the job's client was asking the removed site.

It now also goes by the end that braid records for the job, except in a run with a wrong clock. That trusts one more word of braid's, but `two_sites_at_success` still hashes such a job's parts.
A job that ends just before the removal does still fails the check, in a doctored history. The kept record passes the new rule.

## Shippers, copies, chains and the sites' logs

The client `shippers` and its judge were written by a model that wrote none of the copies, watermarks, deletion vectors or sites' logs. None of these runs had a fold, since that needs loads that are three minutes old and a closed hour. That model did write the sharing of a link among gateways, which links of these rates never use.
All runs shared their cores, at load averages of 70 to 240. `alone` runs have only that client.

| Seed | Code | Run | Result |
|---|---|---|---|
| 82001 | 8f4f34e1 | `alone` | A job waited for good after a lot was dropped. That is [documented](../docs/waiting.md), so the client now loads again after a drop |
| 82001, 82002 | 8f4f34e1 | `alone` | Both failed only because the run had not dropped the lab's own tables before it looked for leftovers |
| 82005 | e45d931a | `alone` | Passed |
| 82003 | 55589a64, the sites' logs | `alone`, `dark-loads` | Passed, with 35 loads confirmed in the dark |
| 82004 | The same | The same | **Jobs waited for a lost log.** See below. Under the new rule for wipes it passed, at cbf8b981 |
| 82006 | cbf8b981 | The default, with `--heal` | Passed: 61 faults, 4,089 calls and 369 outputs |
| 82007 | 2d78f551 | `alone`, `dark-loads`, 76 faults | **A site could not load for 200 s** ([M3651](bugs/M3651.md)). No row was wrong |
| 6501 | The sites' logs, before the merge | The default, on four cores that also ran other tests, at a load average of 248 | **Failed:** 45 waits outlasted their patience, and one read of a table had an unexpected lot. Two statements on that table were last seen running when their client gave up, and the lot fits one of them. All 207 outputs were right. Its files were deleted, so it was not judged again |
| 82008, 82009 | dc813426 | `alone`, `dark-loads` | Both passed |

A trial by hand cut a site off for 75 s. A watermark and a seal that were stated there held. So did a repeated file, a file that two sites loaded, and a drop beside the dark site.
It also found **a short answer:** a stream's date no longer stayed open once its loads were published together. Both finds were mended before the logs were merged.

### Seed 82004: two of a log's three disks in five seconds

The check wiped a second node of a site of three while the first one's new member was being promoted. The log began a new epoch, and jobs waited for `braid forgo`, as [the manual](../docs/ledger.md) says they will.
The check already wipes only disks that the ledger can spare. It now asks the same of the site's log, by the members' own disks (`logs_outlive`).
**That is a promise which the sites' logs have weakened.** Before, such a site went on as long as each file had a copy.

## Folds, followers, restores, upgrades, rejected lines and Python

A model that wrote none of braid added these to the shippers' run. It then fixed the two bugs of seed 83001 itself. Every run had four cores, which also ran its builds and tests.

A fold needs a closed hour, or 128 loads that are three minutes old. Shorter limits in a special build would have removed the margin that keeps a fold clear of late drops. So the cluster restarts with a binary whose clock is 64 minutes ahead.

| Seed | Code | Run | Result |
|---|---|---|---|
| 83001 | 83fb8be8 | `folds`, `dark-loads` | **Failed: a confirmed lot was lost ([M3940](bugs/M3940.md)), and a dropped one stayed ([M3941](bugs/M3941.md)).** It had 43 faults and 5 folds |
| 83002, 83003, 83004 | f3545339, afd5def4 | `folds`, `restore`, an upgrade from c29452b6 | Stopped by hand, each for a mistake in the new clients: nodes that were killed for good, a binary that was swapped too late, and a missing watermark |
| 83005 | afd5def4 | The same, and `followers` | Passed: 50 faults, of which 15 fell as a fold or a separation began; 37 folds, 983 lots, 172 followers killed and 70 rotations |
| 83006 | | `--heal` | Stopped after seconds, since the build had failed and the binary was old |
| 83007 | 02ed7158 | `--heal` | No node started. The lab had begun to write a key that the check adds too |
| 83008 | Main just after 495f81b8 | `--heal`, beside a run of CI, at a load average of 203 | **Failed:** 144 reports of `work_goes_on`, 9 of `nothing_starves`, 2 of `incomplete`, and one of a delete whose rival's client had given up. All 178 outputs were right. See below |
| 83009 | Main just before 882c46fe | `folds`, `rejects`, `python`, `dark-loads` | **Failed:** a job waited for `braid forgo`, since a dark site had passed over a repeated lot beside a drop. That is documented, and the client now applies it. No row was wrong in 14 reads, 3 counts of rejected lines and 23 jobs with Python, under 30 faults. It skipped its later steps |
| 83010 | 18d7595e | `--heal`, at a load average of 195 | **Failed:** 9 reports of `work_goes_on`, and one of `incomplete`. All 248 outputs were right, under 46 faults |
| 83011 | 8134589f | `folds`, `rejects`, `dark-loads` | **No result.** It was stopped for lack of time after 41 faults and 1,033 lots, just before its last reads. The judge printed nothing in the 20 s that it was given |

In 83008 a sort outlasted its siege, and 13 calls in a row to drain a site were killed or broke off. A `braid status` took 1.3 s at the median, and jobs went on finishing throughout.
That fits [the earlier runs on crowded cores](last-recorded-check.md). Overload is not proved to be the only cause.

In 83010 a site's drain took 41 s and its removal 48 s. The clients share the operator's 90 s, so eight gave up then, though 71 waits had succeeded meanwhile.
**Both runs skipped their later steps, so no run of this code has had the power cut under large jobs, the surplus copies or the loss of a site.** Parts that are packed against slices were not aimed at either.

### The tests that were shaken

The tests that were new or changed since 8f4f34e1 ran under the race detector, while their process was stopped for about 89% of the time. Most ran twice, and those of `ledger`, `keep` and `site` once.
Those of `node`, `cmd/braid`, `slicer`, `lab` and `load` were not run, nor the deterministic ones. Only a few of `publish` also ran on a starved core.

| Test | Outcome |
|---|---|
| `TestAJobThatHasWaitedForATwin…`, `TestAFileThatTwoSitesConfirmAtOnce…` | Two races in `ledgertest`, [both mended](changed-tests/tester-14.md). The second was seen by a developer |
| `TestAFullBatchIsPublished…`, `TestALoadReadsABoundedPartOfALongHistory` | They met their fixtures' two minutes, and have longer. The first then met the runner's 400 s once, and **once ended with no output, for no known cause** |
| `TestALoadOfVeryManyFilesCanBeAnnounced` | One call must end within the ledger's 15 s, and the whole test takes 22 s under the race detector. That call now allocates once. **It was not timed again, and may fail on crowded cores** |
| `TestReadsFromAnotherSitesMemberAreCompressed`, `TestSevenNodesReplaceTwoVoters…` | They failed twice each, with members that found no leader. The stopped process is the nodes' own, which is the likely cause. Nothing was changed |
| `TestATableOfManyLoadsCanBeDropped`, `TestRandomChangesEqualDuckDBs…`, `TestChangesAndCompactionsSendLittle` | They met the runner's 400 s, so they have no outcome |
| The drop of G2 | It spent most of its time trying every spelling of a date on each partition. In the ledger's fixture it now takes 2.8 s, and took 14.0 |

## Compactions, shared links, and the last runs

A model that wrote none of braid's features added `--with compactions` and `--with gateways`. It also fixed M4140 and made [processes start sooner](process-starts.md), so it is not independent of those.
It read the changes to the load path up to f58e28bd by their diffs, and found no way to lose or double a row.

Each of these runs but 84007 shared its four cores with builds, tests or another run. For some minutes of 63002 and 84002 a lab of 1,000 nodes was starting on other cores, and commands of both runs then stood still for up to 30 s, for a cause that was not proved.

| Seed | Code | Run | Faults | Seconds | Result |
|---|---|---|---|---|---|
| 63001 | b546d408 | The default | 61 | 1,299 | **Failed:** `nothing_starves`, once. A job ran for 92 s without a fault. All 226 outputs were right, and every step was played |
| 63002 | ddb92f0b | The default | 61 | 1,096 | Passed, with 199 outputs |
| 83008 | e77fede8 | `--heal`, beside 84005 | 46 | 599 | **Failed:** `work_goes_on`. Two sorts outlasted a siege, so the later steps were skipped. All 154 outputs were right |
| 84001 | b546d408, with cheaper starts | `compactions` | 27 | 415 | **Incomplete:** faults met two moves, and no other compaction. Its record showed [M4140](bugs/M4140.md), which no judge had reported |
| 84002 | ddb92f0b | `gateways` | 24 | 539 | **Incomplete:** no link was shared. The job now sends all over one link |
| 84003 | 7c1dec05 | `gateways`, `--faults 8` | 13 | 334 | Passed, with three blows at gateways that shared a link |
| 84004 | 7c1dec05 | `python`, `rejects`, `compactions`, `restore` | 25 | 410 | **Failed,** since the checker had left `uv` off the path. It also showed [a false alarm of the judge](changed-tests/tester-15.md) |
| 84005 | e77fede8 | The same, and `followers` | 26 | 490 | **Failed** for [a second false alarm](changed-tests/tester-15.md). The kept record passes the new rule |
| 84006 | 429f3589 | `folds`, `restore`, `followers`, `rejects`, an upgrade from c29452b6 | 56 | 698 | Passed, with 18 folds and 1,106 lots |
| 84007 | 429f3589 | `python`, `gateways`, `--faults 4` | 12 | 288 | Passed, with four blows at gateways that shared a link |

Seed 83010 was not played again, for lack of time. No run had both `folds` and `compactions`, and none has the fixes after 429f3589.

**The two failures on time are true, and are not mended.** In both, the jobs waited for slots at one site whose tasks took 20 to 600 times their CPU time. In 63001 a job's first map there ended 35 s after the site had found its splits, and the check then corrupted two of that site's disks.
No task was lost. [The cores' time](process-starts.md) went into the check's own commands and into starting children.

**Drops can still hold jobs for long.** In 84004 three sites dropped a lot about every eight seconds, and a `MERGE` took 102 s. It needs a moment at which every site has loaded again since its last drop, as the manual says.

## The simulator on the last code

At 56127c33, `TestChaos` passed 20,000 fresh seeds, from 32000000, in eight shards of 2,500. Each seed plays about 2.7 worlds. The simulator's other tests ran only with their usual seeds.

## Eight fresh seeds on the last code

They played 56127c33. Each had four cores of its own, but tests ran on the machine's other sixteen. The last four also had `shippers` and `alone`.

| Seed | Run | Faults | Seconds | Result |
|---|---|---|---|---|
| 85001 | The default | 60 | 839 | Passed, with 326 outputs |
| 85002 | `--heal` | 68 | 1,095 | Passed, with 297 |
| 85003 | The default | 61 | 994 | Passed, with 343 |
| 85004 | `--heal` | 61 | 926 | Passed, with 302 |
| 85005 | `folds`, `restore`, `followers`, `rejects`, an upgrade from c29452b6 | 64 | 652 | **Failed** `work_goes_on`, so its later steps were not played |
| 85006 | `folds`, `dark-loads`, `compactions` | | | **Stopped** after nine minutes for lack of time, and not judged |
| 85007 | `python`, `rejects`, `compactions`, `restore`, `followers` | 31 | 382 | Passed |
| 85008 | `gateways`, `dark-loads`, `rejects` | 28 | 356 | Passed |

In 85005 jobs waited with "site lima may have lost its newest loads of table pings". Braid waits so when a site has lost most disks of its log. **Whether that wait was due here was not traced.** The judge reported no wrong row.

## Two seeds with the wipes and debts made strict again

They played 9e71ff1b with [the stricter check](changed-tests/logs-16.md). Both shared four cores with each other and with tests, on a machine whose load average was over 150.

| Seed | Run | Faults | Seconds | Result |
|---|---|---|---|---|
| 86001 | `shippers`, `alone`, `dark-loads`, `restore` | 27 | 363 | Passed, with 4 wipes. Nothing was forgone, and no job lacked a lot after the restore |
| 86002 | `--heal`, with nothing else | 43 | 587 | **Failed,** in five ways, so its later steps were not played. All 93 outputs were right |

Seed 86002 has not been played again, and only two of these have been mended:

- **The check's own fault.** A site of two nodes had gone on with one voter, and that disk was wiped before the other had caught up. So the wait was due, and the check said so. But it forwent only the tables that its clients had loaded, and not those of the lab, so four jobs went on waiting.
- Two sorts outlasted a siege with one link cut, as in seed 83008. The crowded cores are the likely cause, which was not traced.
- Three reverts were refused because a site did not answer. That was [M7055](bugs/M7055.md), which has been mended too.
- A job failed since it had to start again after rows that it had pinned were replaced. Its cut had gone with that lost log while a revert was under way. The judge does not count that as a cause.
- A partial job named a site as behind that had loaded its date.

No run has reached `demand_wait`, which comes after the loss of a whole site. Its message was only seen on a cluster of three nodes.
