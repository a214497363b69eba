# One DuckDB for the whole cluster

## The problem

A review found four wrong answers in DuckDB 2.0.0 that 2.0.1 mends ([M1101](bugs/M1101.md)). The manual promised rolling upgrades, and only a
constant that is set by hand kept releases apart. 2.0.1 also changes `round(DOUBLE, n)`. With one site on each, the reviewer measured 104,228 distinct rows and
95,772 joined rows where both should be 100,000, and `braid doctor` found nothing ([M1100](bugs/M1100.md)).

## Options

| Option | Verdict |
|---|---|
| A test that ties `WireVersion` to the pin in `go.mod` | Not built. A build that replaces the library, as the reviewer's did, passes no test on its way |
| Let versions mix, and run each job on nodes of one DuckDB | Not built. Input does not move, so most jobs would wait all the same, behind a second kind of membership |
| Put the linked library's own version beside the wire version, in the TLS protocol's name | Chosen. Every connection, relayed ones too, already passes that test, so nothing can mix |

The same string stamps the labels and layouts that outlive a restart. Shared maps and whatever else a lead knows are only in memory.
The ledger has nothing of an unfinished job that DuckDB computed from rows. Tasks and the planner start from `/proc/self/exe`, so a new binary that is
installed under a running node is not used by them before the restart.

## Saying which version

A TLS server may answer only with a protocol that the caller offered. So a server learns the caller's version from the hello, but a caller learns only
"no-version". The server therefore writes its version after that handshake, to a peer whose certificate it has checked. A node of wire version 9 writes nothing. It is
"a version that it did not name" until it dials us, which on loopback took about 0.1 s. Probing it with each older protocol name was not built, since that code would serve only old programs.

A join is checked by the signer, after the token, so that strangers learn neither version nor time. A signer of wire version 9 admits anyone, so the joiner also checks the answer,
and then saves nothing. Its name stays reserved for its key, and the same command works after the upgrade.

To the mesh a mismatched node is still a dead one, and a dead node's data is never deleted by itself. The danger was the advice: the doctor pointed to a restore for the lost quorum, and to `braid drop` for
missing splits. The first run on real nodes also showed `braid join` advising `braid remove --force` when the only signer had been upgraded. All now name the upgrade instead.
`braid remove --force` is not refused for such a node, since a thief could then keep a stolen machine from being locked out.

## What 2.0.0 has left on disk

The guess was that an attached INT96 file would have wrong stored bounds, since DuckDB can answer `min` and `max` from a footer. That was wrong. The query that takes the bounds also builds a sketch, so it reads
the rows. `TestAFilesBoundsComeFromItsRowsAndNotFromItsFooter` passes when linked with 2.0.0 too. And two files that 571efa79 attached, and answered wrongly for (0 for 2, and 1,000 for 750), gave the right
answers after a restart on 2.0.1, with no new listing. So nothing is listed again. Only those two kinds of file were tried.

| Stored by 2.0.0 | After the upgrade |
|---|---|
| Bounds and counts of NULLs | Right, as above |
| Sketches | Only estimates; the reviewer found `hash()` equal in both versions |
| Loaded rows | Right for both files. By reasoning, text that named a zone whose rules have changed, as Havana's did, was converted by the old rules |
| Outputs, and tables made in SQL | Stay as they were computed, wrong or not. The changelog says which to run again |

## Checked on real nodes

Four nodes of 571efa79 at three sites were upgraded in three steps, the first of which left the new node without a quorum. At each step the new doctor, `braid nodes` and the logs named the others, and the old doctor named the new node.
Joins were refused both ways. Afterwards the table, an earlier output and a job that had waited through the upgrade were right. `check/bugs/M1100_*.py` plays the same with two DuckDBs.

An independent tester upgraded six nodes of 571efa79 in four steps, with one site split into two halves of two nodes for 25 s. Tables, an output and a job that waited were right.
Some files left that site's nodes. The same steps between two DuckDBs showed that every split ends with as many copies as it had, so those are surplus copies.
The doctor went on naming an upgraded node ([M1320](bugs/M1320.md)). Joins with a clock a minute ahead or a day behind were refused, and the same name then joined with a right one.
