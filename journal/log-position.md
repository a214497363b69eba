# Noting the log's position before each acknowledgement

## The problem

Marks tell an old disk by time, and a copy from between two marks can lack a confirmed write ([M2307](bugs/M2307.md)).
To close that, something outside the data folder must be durable after the log and before the acknowledgement.

## The options

Only the last was built. The others were judged by reading etcd's code.

| Option | Syncs in a row | Why not |
|---|---|---|
| Raise the mark and `ledger-mark` in the node's proxy, before it passes on a message | 3 | The proxy sees bytes, so heartbeats and reads would wait too. A leader's own acknowledgement passes no proxy |
| Decode Raft's messages in the proxy, and note those that promise something | 2 at a follower | It needs etcd's private encodings, and a second gate before clients' answers. The leader would sync after the round trip, and not during it |
| Sync the log and the note at the same time | 1 | A power cut could leave the note ahead of a sound log. If that hit most voters, the cluster would need an operator |
| After a crash, wait for every other voter | 1 | A power cut that one site does not survive would stop the ledger, and a lone voter gains nothing |
| Wrap etcd's `Storage.Save`, and note the log's own position | 2 | Chosen |

The first entry on this bug said that etcd has no hook there. It has an exported interface in a private field, which reflection can set between `NewServer` and `Start`.
So braid now makes those two calls itself, in place of `embed.StartEtcd`. A release of etcd that moves the field stops every member at its start, so no test can miss that.

## What a position is

The first guess was Raft's own order of logs: the last entry's term, and then its index. That can fall, since a new leader may put fewer and older entries in the place of a log's end.
A crash between the two syncs would then make a sound disk seem old.

So a position is the member's term, the last entry from that very term, and its vote. No entry of a term is overwritten within that term, so this only rises.
It leaves out the older entries that a member gets during a term. That loses nothing, since a leader commits those only together with an entry of its own.
A snapshot is left out too, since it has only what most voters had already.

A log that is ahead of the file at a start is synced and noted before etcd runs, because etcd would acknowledge those entries without another write.
The node makes the comparison before it raises any mark. Otherwise an attempt with an old disk would make the newest one seem old when it is put back.

## What it costs

Two ledgers of three voters ran side by side on loopback and one ext4 disk, and took 500 writes each in turn, on four busy cores.
The median write took 4.5 ms in the one that kept neither `ledger-mark` nor positions, and 5.0 ms in the other. That was one run. A disk with slower syncs pays one more of those.
`check/bugs/K1_power_cuts.py --seed 7 --early` made 30 power cuts, 21 of them during a start, and the cluster came back unaided with all that it had acknowledged.
