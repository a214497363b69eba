# How long J1 waits for a job that is running

`check/bugs/J1_random_late_sites.py` failed twice on crowded cores, and both outputs were lost. It then passed three times on three busy cores, and failed both times on one.
Those two runs broke 21 checks, and none of safety or of an answer. When the script fetched the reasons, 20 of those jobs had finished, and one was reducing.
Their histories show tens of seconds of waiting for maps and links, since up to 196 jobs start together. The first two failures probably had this cause too, but that cannot be shown.

| Before | Now |
|---|---|
| After 30 s, a job that was still running counted as one that never finishes. That also passed the check of safety, though the job might go on to answer without its rows | The script looks on while one of the world's jobs is running, for up to 240 s |
| A job that waits for input had 30 s | The same, or until its world's running jobs have ended |

So a time limit has been raised. The seeds, worlds, queries and checks are unchanged, and a job that hangs still fails.

A second reader, a model, read the change, and found it **looser on time**. A running job has 240 s where it had 30 s, and so has a waiting job while any other of its world runs. So a stall of between 30 and 240 s now passes.
The limit was raised after failures, two of which have no known cause. It is stricter on safety and answers, since it now judges what a slow job returns.

**The change has been undone** for that reason, and the script is as it was. `check/bugs/run` plays it before the other scripts, on free cores.
