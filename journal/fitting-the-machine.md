# Fitting a node to its machine

A review against outside sources found two things that the lab could not show, because its machine has plenty of memory and has BBR as its default:
[M1390](bugs/M1390.md) and [M1391](bugs/M1391.md).

## Memory

The default was 2 GiB for each core, whatever the machine had. A pod of 16 GiB on a host of 64 cores planned for 128 GiB. On cgroup v2, Kubernetes
kills the whole container when one process runs out, so the node and its voter would die with the task. This was read in the code, and no kill was measured.

**Reading the limit.** `automemlimit` finds the process's own cgroup through `/proc/self/mountinfo`, in v1 or v2, and takes the least limit of it and its ancestors.
The lab's own code read two fixed paths at the root of the hierarchy, and so missed a systemd unit's `MemoryMax=`; it now uses the same call.
`memory.high` is not read, since it slows a process and does not kill it. If the cgroup cannot be read, the node says so and goes by the machine.

**What the node keeps.** It keeps a quarter, since a task is ended only when it is a quarter and 512 MiB above its slot. It keeps 3 GiB at least: 2 GiB to lead a site, 512 MiB for
the ledger's member, and the task beside the slots. Below 6 GiB it keeps half, so that a third site's small machine still starts.
These figures are arithmetic on the manual's table, and were not tuned. The manual's machine, 8 cores and 24 GiB, is unchanged.
The cap is a plan and no guarantee: all slots at their guards at once, or a ledger near its quota, can still pass the limit.

**Fewer slots, or smaller ones.** The options, for 8 cores and 16 GiB, of which tasks get 12:

| Option | Slots | For | Against |
|---|---|---|---|
| Share it among all cores | 8 of 1.5 GiB | Uses every core | The pod above gets 64 slots of 192 MiB, and DuckDB fails on ordinary tasks below 256 |
| The same, down to 1 GiB a slot | 8 of 1.5 GiB | Uses every core on most machines | A program or a huge value that fitted in a slot may fail after the upgrade, and only on some nodes |
| Keep 2 GiB a slot (chosen) | 6 of 2 GiB | No task that passed fails | A quarter of the slots go here, and three quarters with 8 cores and 8 GiB |

No night was timed under any of them. An operator who knows that the tasks are small sets `slots`, and they then share the capped memory.
A default never takes a slot below 512 MiB unless there is only one. With both fields set the node obeys, as the lab needs, and the doctor warns if `memory` is above the limit.
The doctor does not add up nodes that share a machine: the lab overcommits on purpose when it has very many.

## BBR

The review measured goodput at 200 Mbps and 200 ms, with Cubic in BBR's place:

| Random loss | 0 | 0.01% | 0.1% | 0.5% |
|---|---|---|---|---|
| BBR and Reno | 93% | 93% | 94% | 94% |
| Cubic and Reno | 95% | 91% | 33% | 4% |

The kernel has two rules, in `net/ipv4/tcp_cong.c`. It loads a module on demand only for `CAP_NET_ADMIN`, and otherwise answers ENOENT.
It lets other processes choose only an algorithm that is marked as not restricted, and otherwise answers EPERM.

We expected to need a sysctl for the second rule. We do not: `tcp_bbr.c` registers with that mark, so loading the module puts it in `tcp_allowed_congestion_control`.
Writing that sysctl clears the mark of all that it does not name. So a list without BBR is an administrator's choice, and the unit leaves it alone; the doctor names it.

| Option | Verdict |
|---|---|
| `ExecStartPre=-+/sbin/modprobe tcp_bbr` | Chosen. It is in the one file that operators install already. systemd applies none of the unit's limits to a command with `+` |
| A file in `modules-load.d` | It is a second file, and does nothing until the next boot. The manual gives it for hosts of containers |
| `CAP_NET_ADMIN` for the node | Far too much for a process that runs users' queries |
| Making BBR the system's default | It changes every other program's connections |

The node tries BBR on a spare socket as it starts, so it is named before it is ever made a gateway. A private node carries no link, and is not named.

**When the doctor is silent.** A warning makes the doctor exit with 1, and scripts and tests wait for 0. One site has no link. A lab has links, but they are inside one kernel and lose nothing at random.
So the doctor warns only if the sites are under two kernels or more, which it tells by their boot ids. The node's log warns always.
A switch for the lab was rejected, since clusters that tests make with `braid init` would each need it. A least round trip was rejected, since the lab's links have real delays.

**Not tested.** The unit was not started under systemd, and no kernel without BBR was at hand. The tests ask for an algorithm that does not exist.

## With real nodes

These are single runs of two nodes on one machine. One saw fake cgroup files and a fake boot id, and the program was built to ask for an algorithm that does not exist.

| Case | 571efa79 | With the fix |
|---|---|---|
| The default, with 2 cores and a limit of 800 MiB | 2 slots, and so 4 GiB | 1 slot of 400 MiB; a load and a query worked |
| `memory: 1GiB` under that limit | The doctor finds nothing | It names the node, and both sizes |
| No BBR, at one site or under one boot id | | The doctor finds nothing, and the log warns |
| No BBR, under two boot ids | | The doctor names both nodes |

A user without rights got EPERM for Cubic, which that kernel has but does not list as allowed, and ENOENT for an unknown name.
