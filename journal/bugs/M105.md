# M105: A short job waits a minute for each step behind shorter jobs that came after it

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 1800 of the recorded check, with `--heal`, failed its judge of starvation, as seeds 6005 and 9101 had. At a site of two slots, a combine of 10 ms waited 63 s while the site ran tasks of 18 later jobs of the same user and priority.
Jobs go by least work left, so each newer and shorter job went first. The quotas for overdue and neglected jobs gave a dozen waiting jobs one turn between them every 4 to 8 s, and a job needs a turn for each of its steps.

## The fix

The scheduler counts how long a short job has waited while one of its pool's jobs that came at least ten seconds later held a slot. After ten seconds of that in all, the job shares half of its user's slots with
other such jobs, the oldest first, until it ends (`isOvertaken` in `lead/schedule/turns.go`). The jobs of one burst come together, so their order is unchanged, and the largest job's quota still goes first.

## What it cost

At a site that is always full, a user's newest short jobs may have only half of the slots. Beside a large job, which has two thirds, they may have only the overdue jobs' eighth
until the overtaken jobs have ended, and so wait three seconds for each step that cannot run beside the slots. A site that is given more work than it can do still queues it.

## The test

`TestShorterJobsThatCameLaterDoNotHoldUpTheEarlierOnesForMinutes`: twelve jobs of seven steps end in 50 s, and took 92 s without the fix. The later jobs keep over half of the slots' time.

## Attempts to break it

All against the scheduler with modelled nodes. In 100 mixes whose jobs arrive up to 13 s apart, each shorter than the last, priorities, deadlines and users' equal shares were kept within 0.05, and nothing starved in the mixes of [H1](H1.md).
Beside a large job and an overtaken one that never ends, a new tiny job took 18 s for seven steps, and 3 to 5 s without the fix. The cost above was corrected to say so. The test fails with the fix undone.
