# The night's forecast

**The problem.** Each running job had an estimate, but it supposed that the job had the links to itself. A job that waited for another had none, and nothing
added them up.

**The design.** Each site's lead already tells whoever looks what its jobs plan for each link. It also tells their bytes that have no route yet, and its
slots' queue. The night needs as long as its busiest resource, and jobs that wait for others come on top. Nothing is stored, and no decider reads it.

**Which links are the busiest?** Two real runs of `backlog` (`--scale 0.25 --speed 0.25`, four shared cores, every answer right) logged the forecast's
input every 5 s. Four rules were then computed from those logs. Each cell is the error in the night's length at a quarter, a half and three quarters, and then
the mean size of the error between 20% and 80% of the night, in percent.

| Rule | Seed 4101 | Seed 4102 |
|---|---|---|
| The longest job's own estimate | -46, -2, +4; 13 | -27, -9, -6; 14 |
| All links as one | -35, -2, +4; 11 | -27, -9, -6; 14 |
| The most crowded link | -23, +19, +7; 17 | -7, +5, -6; 9 |
| **The busiest site's links out, or in, as one** | -26, +4, +4; 8 | -16, -3, -6; 10 |

The most crowded link was my first guess, and was built first. It overshot by up to 30% in mid-night, probably because jobs move off such a link. That would
raise false alerts, so the last rule was taken, though it is worse at a quarter. Two runs hardly tell those two apart.

One further run, of the rule as built and on the fresh seed 73011, gave -4%, -3% and -4% in a night of 113 s.

**What is not known.** Every rule is too hopeful at a quarter. Maps were still running then, on far too few cores, and the links were not full. No factor was
fitted to hide that. `backlog` has no chains and no earlier night, so those parts of the forecast have only unit tests.

## The error on three seeds

This is how far off the night's length was, on three seeds of the benchmark's `backlog`. A minus means that the night ended later than forecast.

| Seed | The night took | At a quarter | At half |
|---|---|---|---|
| 4101 | 134 s | -26% | +4% |
| 4102 | 134 s | -16% | -3% |
| 73011 | 113 s | -4% | -3% |

The method was chosen on the first two. Each is one run of `bench/run backlog --seed N --scale 0.25 --speed 0.25 --forecast-every 5s --keep DIR`
on four shared cores. No longer night has been measured. Expect an early forecast to be too hopeful, since large jobs have yet to show what they will send.
