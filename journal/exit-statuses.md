# Watch a program's processes, and do not read its shell

**Problem.** A shell forgets most exit statuses, so a mapper that crashes inside a script can leave a finished job with rows missing.
Braid parsed each script and put checks into it (1,417 lines, and `mvdan.cc/sh`). That had to guess which statuses a script tests. Thirteen bugs
came of it and were mended, five more were open, and the plainest case, `crash > f; cat f`, was not covered at all ([M1080](bugs/M1080.md)).

**Options.**

| Option | Outcome |
|---|---|
| Go on mending the rewriter | Each fix had brought new bugs: M642 to M644 gave M840 to M845, and those gave M890 to M892 |
| Check only the last status, as Hadoop Streaming does | Not built. It brings back G10, M5 and M642. `--mapper 'unchecked ./old.sh'` gives it to whoever wants it |
| `bash -e -o pipefail` | Not built. It reaches no other script, no background command and no `<(...)`, and fails `yes \| head` |
| Trace the processes | Chosen. Linux reports every status, so no spelling hides one |

**The rule.** Every process that a shell starts must end with 0, by SIGPIPE, or with 1 if it is `grep` or its like. `unchecked` exempts a command and all below it.
The task's own child process attaches to the box with `PTRACE_SEIZE`, from outside, before the command starts. It hears of forks, execs and exits only.

**What it changes.** The 401 commands of the old tests and reproductions ran under both versions:

| Before | After | Commands |
|---|---|---|
| fails | fails | 144 |
| fails | ends well | 0 |
| ends well | the same output | 137 |
| ends well, wrongly (M760, M847, M848) | fails | 9 |
| ends well, rightly | fails | 111 |

The 111 come from tests that provoke a failure which the script allows for. Two of them leave a helper running and fail at `--hang-after`; the rest fail at once. All name `unchecked`.
No program in the examples, the docs, the benchmarks or the recorded check had to change.

**What it costs.** The best of three, on three cores of a busy machine: 2,000 processes in a loop took 2.8 s against 1.7 s, or 0.6 ms more for each.
An empty command took 14 ms against 15, and 2 GB through a pipe 1.0 s either way. Each signal and each new thread also takes a trip to the tracer, which was not measured.

**What the prototype got wrong.**

- It followed no threads, so a script that a Go or Java program started from another thread would not have been checked.
- A pause stops the tracer first. SIGSTOP then halts only the one thread that takes it, and the others run on. `proctree.Stop` signals each thread,
  and `TestOnePauseStopsEveryThreadOfACommandAndAllGoOnAfterIt` fails without that.
- It held a new child until its parent's fork event, which never comes if that parent is killed. The child's parent is read from `/proc`.
- It waited with `__WALL`, which also reaps ordinary children that other goroutines had started on the same thread. `__WCLONE` gives tracees alone.
- It knew a shell only by its file, and so not BusyBox's.
- It decided once that the command had ended, though a shell can start later while the output is still open.

Only the second of these was seen to go wrong; the others were found by reading.

**What was left as it is.** `unchecked helper & kill $!` fails if the signal comes before `unchecked` has begun. To excuse a subshell that its own script has killed would
also excuse a watchdog that kills a worker. The docs give two forms that always work. Likewise `$(a | grep -c b)` fails on a no: to pass a subshell's 1 because
its last child was `grep` would be a guess.

**A node without bash** used to run plain commands in `sh`. Without a parser nothing can tell which commands are plain, and `a | b &` reads no input in dash. So it refuses all.

**Where it was run.** As root, as an ordinary user with no capabilities and `no_new_privs`, and under a filter that denies `ptrace`. The shipped systemd unit was only read:
`ptrace` is in the group `@debug`, and the unit's lines filter other groups. It was not run under systemd, in a container, or on a kernel with Yama.

## An independent test

A model that did not write the change spent about half an hour on it. It found [M1200](bugs/M1200.md) and [M1201](bugs/M1201.md), so `sh` is bash on every node, and a shell's own status is checked too.
In dbt's seeds it found [M1202](bugs/M1202.md). It read the portable macros and tried a dozen edge values of their SQL in DuckDB, and those held.

**Under faults,** with those fixes, three sites ran 89 jobs at three priorities, five at a time on six slots, through 9 kills and 6 stops of nodes. Pauses for preemption were not counted.
The mappers were Python with four threads, `xargs -P4`, awk with pipes, and background subshells. The 54 sound jobs had each of their 6,000 rows once. The 35 in which an inner process failed on one row all failed, and named its status.

**Ordinary scripts** finish: `while read` loops, `expr`, `if ... | grep -q`, `sort | uniq -c | awk`, `sort | head`, `zcat`, a trap that cleans up, and Python's `multiprocessing`.
Four that finished at 571efa79 fail, and name a remedy: `w=$(echo $l | grep -o x)` and `w=$(grep x f 2> /dev/null)` when nothing matches, a piped loop that ends in `[ ... ] && echo`, and `zgrep`.
To pass a subshell's 1 after a `grep` would also pass `grep -q ok || exit 1` in a piped loop, which loses rows, so they stay.

**What no status shows** still finishes short, as it would in Hadoop: a Python thread that dies of an exception, a crash under `find -exec` with no shell, and an error in the arithmetic of a script for bash.
