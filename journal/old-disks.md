# Voters with old disks

**Problem.** Etcd trusts its disk. Let one voter lag, let the leader and the third acknowledge a write, kill the leader,
and bring the third back with an earlier copy of its disk: the two elect a leader without the write.
`TestWithoutMarksAnOldDiskLosesAWrite` still loses it, by defeating the check below.

An empty disk is easy: only `braid init`, a restore or an invitation gives a node a seat, and a seat is used once. An old disk
looks just like a restart.

## Options

| Option | Why not |
|---|---|
| Give every restarted voter a new seat | Needs a quorum of the others, so nothing starts after a power cut. |
| Start only when all voters compare logs | One site that stays down stops the cluster. |
| A boot counter held by peers | Misses a copy taken earlier in the same boot. |
| Compare the log with an index that the voter announced | It would have to be sure of the sync. One false alarm at each voter after a power cut stops the cluster for good. |
| **A count that rises while the voter runs** | Chosen. |

Only the last was built; the others fail a stated requirement.

A member raises its *mark* on disk twice a second, and only then tells the other voters, who store it. Before etcd starts,
most voters must say that they know no later one. They answer from their disks, without etcd, so a cold cluster starts. A
current disk can never be accused, since it is written first.

**What peers cannot tell.** If the lagging voter was cut off at the very moment of the copy, it has seen exactly what it would
have seen had the other two lost power then, and in that case the cluster must start. No rule can have both. So the mark is
also kept beside the node's certificates, outside the data folder. What is left is in `docs/ledger.md`.

## Replacing

The leader's node decides, by a pure function (`seating.go`): add a learner, let it catch up, remove the dead voter, promote.
Etcd's advice is to remove first, but then a voter that was only restarting would lose its seat. A property test checks that no
step loses the quorum; 50,000 cases were run once.

Measured with `braid lab run` on 2 Mbps and 200 ms, two nodes a site and one small job a second, single runs:

| Fault | From the node's return to a promoted successor | Slowest job then (usually 1.3 to 2.5 s) |
|---|---|---|
| 3 sites, a follower rewound | 6.5 s | 3.2 s |
| 3 sites, the leader wiped | 7 s | 6.0 s |
| 7 sites, a voter wiped and another site killed | 7 to 10 s (three runs) | 8.5 s |
| 7 sites, a voter rewound with that site still down | 19 s; 5.6 s after the fix below | 2.6 s |

Every job finished in each run.

**Wrong guess: one voter a site is enough.** Three sites then have three voters, and wiping one and rewinding another 5 s later lost the
ledger for good, since the first had no successor yet. Fewer than five sites now keep five voters where they have the nodes, at most
two a site, which outlasts any site or any two disks. The price is that a link to a site with two carries the log twice.

## What went wrong

- A new member took 16 s to start while a site was dark: etcd asks every member for its version in turn, and waits for each.
  The proxy now connects to all at once and fails a dark one at once (`93be54e`): 3.3 s. Founders did the same to one another,
  and the first job came after 9.8 s; with that and a fix to the client, 4.2 s.
- Etcd answers a message for another member's id with 403, which the *sender* takes as its own removal, and stops. That would
  happen whenever a node gets a new seat. Found by reading; the proxy drops such messages.
- Every node follows the list of users, so each one searched other sites whenever its own member was down. With 60 nodes at a
  site whose member was killed, its links carried 1.89 MB in 31 s; 1.78 MB once only the lead searched (`7a7201f`); and 0.81 MB
  once nodes with no caller waited at home (`433152b`). The first and last had compressed connections, and the second did not.
- Etcd checks its log but not its database. Every value now ends in a checksum, and a member that fails a scan of them loses its
  seat. A flipped bit in a key is not caught.

## Why a child process behind Unix sockets

Etcd panics in its own goroutines on a damaged log, which would end the node's tasks too. It takes no dialer either, so each
peer is a Unix socket that the node forwards over the mesh: one port, mutual TLS and detours come with that. Forwarding HTTP in
place of bytes lets two connections a peer serve for good, where etcd opens a new one for each probe, every 4 s.
