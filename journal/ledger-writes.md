# What a job costs the ledger

**Problem.** A small job must end in 2 s at 200 ms a round trip, and a write from a follower takes two. A burst of 2,000
jobs must pass links of 1 Mbps. A linearizable read costs as much as a write, so read-then-write would spend 1.6 s on
submitting and publishing alone.

Figures are from `go test ./internal/ledger/voter -run - -bench WideArea -benchtime 1x` (root): seven voters, 1 Mbps and
200 ms between all, jobs of 230 characters with one part and no story, all from one follower. Single runs on a shared machine.

## One round each

- **Read locally, and let the swap prove the read.** A change reads its own site's member and writes on condition that
  nothing it read has changed. Only a refusal is confirmed with the leader. Submit and publish each take 0.41 s, and
  `TestASmallJobCostsTwoRounds` counts the rounds.
- **No counter.** A job's id is a hash of its user and request id, and its place in the order is etcd's revision. So
  submissions never conflict, and a repeat finds its own record.
- **A pin is a table's version,** not a list of loads, so it has the same size after a year of nights. The write is
  conditional on that version being the latest. That is also what makes a drop safe: no new pin can reach dropped rows.
- **The name moves inside the publishing write.** Its value sorts by age, and etcd compares it, so nothing is read.
- **Every site has a member.** With six sites, one would have had no voter, and each of its "local" reads would have
  crossed a link. It gets a learner. Etcd's own server refuses learners all but reads; braid serves them without that check,
  and raft forwards their writes.

## Lists live in the ledger

*Superseded: at the reference night this filled the ledger in 42 nights. See [lists of splits](split-lists.md) and [manifests](manifests.md).*

The design had manifests and split lists as files, stored as safely as output before the ledger names them. They are
instead compressed, named by hash and written into the ledger in chunks of 32 KiB, the last in the write that names them.
That puts them on most sites, which is more than rule 5 asks; a small one costs no round; and there is no second kind of
file to repair. Each belongs to an owner and goes only when that is dead, so collecting them cannot race with a publish.
The price is that every link from the leader carries every list. This was reasoned, not measured against files.

## Bytes

| Option | Bytes a job, busiest link | 2,000 jobs, submitted and published | Idle, busiest link |
|---|---|---|---|
| Compress each record (`93be54e`) | 1,835 | 30.6 s | 11.6 kbit/s |
| That, and compress the connections (`db10f9f` without its change to `codec.go`) | 1,250 | 21.0 s | 13.8 kbit/s |
| **Compress the connections, and leave small records plain** (`db10f9f`) | 1,057 | 18.0 s | 14.2 kbit/s |

A job's two writes repeat its SQL and its keys, which a shared window finds only if the record is not compressed first.
The benchmark's jobs share one vocabulary, so real ones may gain less. Flushing makes heartbeats larger.

**The codec was Deflate, and is now zstd.** `TestAFullLedgerRefusesOnlyNewWorkAndRecovers` failed twice on a crowded machine, with a ledger that did not answer for a minute.
**Wrong guess:** the first time, we blamed the machine. A profile showed 35% of the test's CPU in Deflate, searching large records that were compressed already, with Raft's heartbeats queued behind them.

| `BenchmarkWideArea`, one run each | Bytes a job | Idle | Random bytes on one core | With the race detector |
|---|---|---|---|---|
| Deflate, level 7 | 695 | 13.6 kbit/s | 255 MB/s | 3.8 MB/s |
| **zstd, with a window of 128 KiB** | 546 | 10.5 kbit/s | 1,700 MB/s | 130 MB/s |

With that, and with no regular expression for the end of an SQL comment, the unchanged test takes 77 s on two cores, not 195.

## Unknown outcomes

A try has 2.5 s, then half as much again. Each change recognises its own effect, and a cancel or retry that went unanswered
spares the next attempt. With the leader's site dark, the next job was done after 3.8 to 4.4 s.

- Etcd never answers a write that went to a dead leader. The member now ends its calls when a new one is elected.
- **Wrong guess:** that etcd's client does not repeat a write. A first job came 4 s after the members were ready; the
  client was repeating calls on a closed connection. It would as quietly have repeated a write that had applied, and a
  retry would then have run twice. Its repeats are off (`5b17cd9`).

## Not built

Moving the leader to the most central site. With round trips drawn evenly from 30 to 250 ms, a calculation gives 172 ms a
write in place of 243: about 0.14 s a job, against the risk of handing over when queues distort the measurements.
