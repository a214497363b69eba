# M734: A page that leads back to itself makes a running member of the ledger use up memory

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The engineer who followed up a lead from [M561](M561.md) found it. One pointer in a running member's database was changed to lead to its own page. At the next scrub, bbolt went round that circle and collected entries without end.
The member had 3 GB when it was killed by hand. Left alone, it would grow until the system ends it, and the node's tasks are ended first. No wrong record is served by that read, since it never returns.

## What was tried

M561's check needs a database that does not change, and a read by etcd can meet the page before any check does. A limit on the scrub's entries misses a circle through a branch's first child, in which bbolt gives no entry at all.
A limit on the member's memory would cover every case. But nothing bounds what a sound member needs, and a limit that is too low would end all members at once, so at first it was not built.

## The fix

The limit only decides when to look (`voter/memory.go`). The node reads its member's anonymous memory ten times a second. Above 512 MiB plus eight times the database, it stops the member and runs M561's check.
A damaged member gives up voting and is replaced. A sound one starts again with twice the limit, and that does not count as a crash. A member that serves reads alone is watched too.

## What it cost

A limit that is too low costs a restart of the member for each doubling, and the doublings are forgotten when the node restarts. All members have the same load, so they may restart together, and the ledger then pauses for an election.

The factor of eight was a guess, which an independent tester then measured. These are the peaks of one member's anonymous memory, read every 20 ms, in one run each.
The percentage is the highest share of the limit at any reading. The steps follow each other, so a backup's peak includes the garbage of the reads.

| Ledger | Database | Eight writers | Then three reads of all records, each in one request | Then a backup | Then a restart |
|---|---|---|---|---|---|
| 600,000 records of 500 bytes | 408 MiB | 816 MiB, 23% | 2,015 MiB, 53% | 2,258 MiB, 59% | 923 MiB, 24% |
| 10,000 records of 30 KB | 307 MiB | 567 MiB, 20% | 1,842 MiB, 62% | 2,168 MiB, 73% | 166 MiB, 5% |
| 20 records of 30 KB, written 14,000 times | 414 MiB | 662 MiB, 20% | 662 MiB, 17% | 683 MiB, 17% | 151 MiB, 3% |

No member was stopped. Several such reads at once were not tried, and could pass the limit, at the cost of one restart for each doubling.
The restarts end, since each passed check doubles the limit and none counts as a crash.
The limit does not know the machine's memory. With a database of over an eighth of that, the system ends a damaged member first, as it did before.

## The test

`TestAMemberWhosePagesLeadInACircleIsStoppedAndGivesUpItsSeat` in `internal/ledger/voter` is the old reproduction, which failed in four runs of four, and now also demands that the member asks to be replaced.
`TestASoundMemberThatOutgrowsItsLimitStartsAgainAndKeepsItsSeat` starts from a limit that is far too low.
`TestSoundMembersThatOutgrowTheirLimitsTogetherComeToRest` does so with three members at once. The watch over a member that is alone has no test of its own.
