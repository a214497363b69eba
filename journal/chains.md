# Chains of jobs

## The cold chain

A job that only filters `readings` writes 60 MB at seven sites, and a second job aggregates that. The links carry 0.9 to 3 Mbps, and the largest site needs 38 s for its 24 MB.
The chain took 240 s. The first job's output had one part for each map task, so that site's largest part crossed one link while five were idle.
That part was also [restarted nine times](bugs/M3540.md). With each task's rows cut into stretches, and a part kept on its link, the chain took 79 s.
