# Confining map-reduce programs

**Problem.** A program is anyone's code, on a node that holds keys and other jobs' data.

**Options.** A container runtime or bubblewrap would have to be installed on every node. WebAssembly would not run existing scripts. Control groups need
delegation that a node may not have. All rejected unbuilt, for Linux namespaces set up by braid itself (`01c5196`), which need no privilege.

**What a command gets:** its own users, mounts, network (none), processes and IPC; a root in memory with `/usr` and the like read-only; no capabilities, and no way to make
further user namespaces. On a node that runs as root it runs as `nobody`. `TestCommandCannotReachOut` makes 15 attempts to get out, and passed as root, as an ordinary
user and inside another user namespace. Where a step fails, the task is refused. It needs Linux 5.12.

**Input is a file, not a pipe.** Through a pipe, a reducer would sit silent while its rows were sorted, and look hung. With a file all silence is its own, and its offset shows its progress.

**Memory** is summed over the command's processes every 50 ms, because Go and Java reserve far more address space than a hard limit could allow.

**A combiner may not make keys.** It runs on one group at a time, so a new key could land in two groups. That fails the job.

**Limits.** There is no system-call filter, so a flaw in the machine's kernel is a way out. CPU is not capped. Memory that is held but not mapped (a `memfd`, socket buffers) is not in the sum.
A command that trickles output for ever is ended only by the job's deadline.
