# The simulator: real deciders, toy rows, and an account of its own

    go test ./internal/sim                                      # 1,000 seeds, and the planted bugs
    go test ./internal/sim -run Chaos -seed 19                  # one seed, with its whole story
    go test ./internal/sim -run Chaos -v -timeout 0 -first 100000 -seeds 100000

`job`, `lead`, `place`, `sample` and the ledger's record transitions run as in a node. The rest is modelled, and so is
**not** tested here: the shells (`site`, `driver`), the mesh, etcd and its voters, `keep`, seals, drops and the kernel.

## How it knows that an answer is wrong

A check of labels would pass whenever a decider labels a file wrongly, which is the bug to fear. So files hold toy rows,
and the toy kernel sees files and bounds but no labels. Each piece is compared with the rows that its cover means, and
each output with a single-site run. A stage whose reruns differ tosses a coin that moves rows to other keys, and every row
carries the tosses that it descends from. Equal rows make equal hashes, as in life, so all empty files are one file.

## 100,000 seeds

At 593d55f, seeds 100,000 to 199,999: 450,641 faults, nothing wrong, 8 minutes on 6 busy cores. The run before it, of
the same seeds, found bug 7 below and one mistake of the simulator's own.

Seeds 1,000,000 to 1,099,999 were clean too, at e268512. The counts below are the first run's.

| Fault | Times | What it led to | Times |
|---|---|---|---|
| break a stream | 16,482 | a batch was mapped again | 211,555 |
| cancel a job | 14,175 | a committed group moved | 20,916 |
| change a link's rate | 11,078 | a corrupt file was found | 38,617 |
| corrupt a disk | 14,029 | a file was copied inside a site | 1,034,469 |
| crash a kernel | 29,312 | a group moved from a site that stayed dark | 967 |
| cut a link | 10,805 | a job failed for a bad row | 5,147 |
| cut a node off | 16,782 | a job failed for a lost split | 577 |
| darken a site | 29,764 | a job failed for its deadline | 3,767 |
| double a lead | 13,251 | a job finished | 189,138 |
| drain a node | 17,218 | a job finished while a site was dark | 8,847 |
| fill a disk | 17,150 | a job was taken over | 2,003,864 |
| kill a lead | 30,694 | a new driver recalled a layout | 177,630 |
| kill a node | 30,751 | a part could not go packed | 11,519 |
| kill a site | 30,001 | a piece was relayed | 222,270 |
| load late | 15,200 | a plan changed under way | 174,564 |
| pause a lead | 30,816 | a rerun differed, and its stage was laid out again | 14,337 |
| pause a node | 16,614 | a retried job finished | 12,430 |
| pause a site | 30,335 | a site could not confirm its parts | 318 |
| retry a job | 15,126 | a site had two leads | 35,288 |
| rewind a disk | 16,881 | a stale driver was refused | 1,105 |
| slow a node | 17,171 | pieces were merged on the way | 63,931 |
| wipe a disk | 13,146 |  |  |
| for good: a cut link | 4,290 |  |  |
| for good: a dark site without input | 238 |  |  |
| for good: a dead node | 3,617 |  |  |
| for good: a full disk | 5,715 |  |  |

Most of the takeovers are one waste that is not fixed: while a site has two leads, they claim each other's jobs as fast
as the ledger answers. (A real driver now waits 2 s between claims of a job; the simulator's still does not.)

After the fixes of [B13](bugs/B13.md), [M192](bugs/M192.md) and [M193](bugs/M193.md), eight runs of `-seeds 1000`, from `-first 8000000` to `8007000`, played 21,512 fresh seeds of all kinds, and none failed.
Nor did the 2,000 tight seeds from 4008010000, at twice the peak. Seed 4007200802, which had failed earlier, was B13 and now passes. B13's file has the counts at smaller margins, where some still fail.

## Bugs that it found

| | Bug | How often | Fixed in |
|---|---|---|---|
| 1 | A group whose route was found cut was marked as queued for another look, and dropped from the queue. The job hung | about 1 seed in 80 | 9a2cef6 |
| 2 | Nodes never forgot an ended attempt's labels unless they also had files to delete | 847 of 3,000 | df4cbfd |
| 3 | A feed's name left out its tables' versions, so a retry after a load reused the name for other rows. Labels name the attempt too, so no answer was wrong | 3 of 3,000 | 1ab069b |
| 4 | A part that could not reach a later stage's sites was never tried again once the links healed. The job hung | 18 of 5,000 | 7b48f71 |
| 5 | Both synced copies of a part were lost, but a carrier had it as scratch. The site reported it, and nobody synced it. The job hung | 2 of 8,000 | feaeb8e |
| 6 | A parcel kept the rank that it was queued with. As a job's work left fell, its new parcels starved its old ones: one piece waited 108 s | seen in a prediction | adb0381 |
| 7 | A driver that was paused for 21 s after the confirmation published on it, though the copies had been wiped meanwhile | 1 of 100,000 | 9494304 |

A pause between the driver's last decision and its write can still make a confirmation stale. Only the write's timeout bounds that.

### A job that ended late

Seed 1002092839, one of 187,500, gave the right answer 7 s after the limit. Its job is one stage of 108 MB, under `hash`, with no fault that matters.

- **Why one group.** The seed's plan marks the stage `Single`, as the planner does where rows have no key to be cut by. More groups would be a wrong answer.
- **Why so slow.** `hash` deals groups in proportion to compute, so a lone group always went to the largest site. Here that had the worst links:
  145 s to gather the pieces, and 86 s for the copy. The first reading, that the links alone took the time, was wrong: they were the wrong links.
- **Options.** Relays would make `hash` another rule, and it is there to be compared with. But one group has no proportion to keep, so it now goes where
  `single` would put it (`dfca528`). The job takes 150 s, not 258. A stage of several groups is dealt as before, so as a yardstick `hash` has become no weaker.

Replay it at `dfca528` and its parent: later changes to the deciders have shifted the draws, and the seed now has other jobs. `TestHashKeepsALoneGroupOffSlowLinks` keeps the case.

Seed 1062013467 ended late for another reason, which was the router's fault: [M770](bugs/M770.md).

Nothing proves that every job which a seed can draw fits in four minutes: a `Single` stage between two sites has no better place. `-first 2090000 -seeds 4000` passed at `2b7306e`.

## Mistakes of its own

- Twice, two jobs' files had equal values but other tosses, got one hash, and raised a false alarm. A file's hash now covers all that it holds.
- It gave jobs 4 minutes to end, but a job rightly waits 5 for a dead node that may hold a lost split. The limit was 7
  minutes for all runs for a while, and then 9 in a run that destroyed a split's last copy. See the review below.
- Its storms hardly tested rule 4. A planted bug that mixes two runs of a reduce was first caught at seed 2,726. A quarter of
  the storms now draw long plans with second readers, and strike as a part is read; the bug was then caught at seed 6.

## Planted bugs

Ten bugs are planted by changing what the real deciders say, so production code has no switch: a piece merged twice; a
share, a split or a whole left out; success after one copy; a stale attempt publishing; two runs mixed; a kept part
deleted; leftovers never deleted; a lost order never repeated. Each must be caught by the check meant for it.

## Predictions (all simulated)

This was the first predictor, whose commands are gone. [The present one](predictor.md) replaced it.

    bench/make.py drift DIR --seed 1 && bench/sizes.py DIR SIZES && braid lab predict SIZES

Costs come from the task times of one real run, `common-keys` seed 1 on a busy machine: 0.94 s to map 500,000 rows, and
about 33, 8 and 22 MB/s to cut, combine and reduce. For that run it predicted 49.3 s and 1,517 MB; the real figures were
52.7 s and 1,645 MB (8850bae). **That is the run that it was fitted to, and the only one compared,** and the kernel has got
faster since. Each job is one stage with the judge's sizes, so the planner's savings, regional keys, shared uplinks, the
time to learn a rate and the deciders' own CPU are all left out.

It was good enough to compare choices. Mean time over the judge's ideal, for the meshes of seeds 1 to 7; differences
under 0.02 are noise:

| Change | common-keys | drift | scattered-keys | Kept |
|---|---|---|---|---|
| before | 1.10 | 1.28 | 1.28 | |
| a horizon of 7 s, not 4 | 1.10 | 1.25 | 1.26 | |
| twice the groups | 1.08 | 1.21 | 1.22 | |
| 0.6 times the groups, with a longer horizon | 1.15 | 1.37 | 1.30 | no |
| groups and horizon grow with the expected time (3d5a688) | 1.06 | 1.24 | 1.26 | yes |
| and take back only what ends after the placement's own links (bf5d7e7) | 1.05 | 1.21 | 1.26 | yes |
| and bug 6 fixed (adb0381) | 1.05 | 1.19 | 1.19 | yes |
| at 593d55f, with smaller first bands | 1.01 | 1.16 | 1.17 | |

We blamed the long tails on chains of slow hops, and then on the gate. Sending such chains first, and capping the longest
queue, each changed nothing. The cause was bug 6. Most of what is left is the 7 to 9 s before the first piece exists.

## Missed at first: the 5 TB exchange and the reference night

[Scale](scale.md) has what came after, and checks the predictions against other runs. Neither could be simulated, and the reason is in braid, not in the model. A site makes one slice for every batch and every
band, and its lead looks at all of them whenever it plans. For 8 GB of pieces on 1,000 nodes the simulation took 215 s of CPU
for 15 simulated seconds. With slices of at least 128 KiB it took 24 s (two thirds in `lead`), but the night took 20 s,
since fewer slots combine; with 32 KiB, which was kept (d4d3c21), 78 s and 17 s. At 5 TB the largest site would have 240,000
batches and thousands of bands. That needs batches that grow with the share, a second level of cutting, and a lead that
looks only at what changed.

## Review of its two changes, by someone who did not make them

- **The toy file's hash: accepted.** The test was wrong: two different files had one name, which no real hash allows, so the model
  served one job another's rows. The new hash covers all that the old one did, and no check changed. It also depends on the order of
  rows, as a real one does.
- **The 9 minutes: the test was wrong, but its replacement was too loose.** A job waits 5 minutes by design, so 4 could not hold. But
  any lost split gave *every* job of the run 9 minutes, even one that never read it, and 7 had been enough. Now every job has 4 minutes
  unless it ends by failing for a split that really was lost, and then 7. Seeds 0 to 999 and 100,000 to 105,999 pass; the rest of the
  100,000 were not run again.
