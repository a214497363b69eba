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

**System calls** are those that Docker allows a container without capabilities (`moby/profiles/seccomp`), less `ptrace` and those that hold memory for no process. `elastic/go-seccomp-bpf` compiles
the filter. Before that, a filter written by hand hid nine calls and allowed all others, `bpf` and `perf_event_open` among them. libseccomp would have needed a C library on every node. Reading the Go library showed two traps.
Its refusal is EPERM, where runtimes fall back only on ENOSYS. And after a failed condition on an argument, its code compares the next call's number with that argument. `filter_linux.go` avoids both.

**Limits.** A flaw of the machine's kernel in an allowed call is a way out. CPU is not capped. Memory that is held but not mapped (socket buffers) is not in the sum.
A command that trickles output for ever is ended only by the job's deadline.
