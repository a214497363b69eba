# Attacking the claims

**Problem.** The tests of [security.md](../docs/security.md) were written with the code that they test. Someone who wrote none of it
read it and attacked it: `go test ./internal/node -run Attacks`.

## What broke

| Attack | What happened | Now |
|---|---|---|
| `SELECT error(repeat('é', 35e6))` | The job had not ended after 2 minutes. The error is longer than a message may be, on a stream that all jobs share | Errors are cut to 16 KiB |
| Keys of megabytes | By reading only: samples carry whole keys over the same streams | A sampled key is cut to 1 KiB. Keys that agree so far stay in one group, and a longer hot key goes unseen |
| A job named `REVENUE`, where another user has `revenue` | Accepted, though SQL ignores case and reads the newest | Refused |
| The name of an administrator's unfinished job | By reading only: no claim was made for it | Refused. The second user looks, so an administrator's submit still costs one write |
| An administrator replaces another's output | No audit line | Logged |
| SQL as a column's type, in a load | It ran in a planning session before it was refused. The test's endless query never came back | The text is checked first |
| A program keeps memory in `memfd_create` or `shmget` | 256 MiB under a limit of 64 | A seccomp filter hides the calls |
| A program opens an `AF_VSOCK` socket | It got one, and network namespaces do not cover these. No connection was tried | Hidden too, with key rings and io_uring |

Nothing came of 44 queries that reach for files or settings, quotes in names, values and partitions, links out of an attachable
folder, or any path without credentials. We expected queries that double at each step to exhaust the node's own memory. Of seven
kinds, the worst allocated 72 MB there, and then its child process ran out.

## A second attack

Another reader went for [signed loads](signed-loads.md) and [shared work](shared-work.md). Three attacks worked, each in a test that failed before its fix.

| Attacker | Attack | What happened | Now |
|---|---|---|---|
| One node's key | Write SQL as a column's type in the ledger, and wait for another site to attach or load text | It ran in the DuckDB that converts files, which is not locked down, and the site signed the result. It could read any file there, such as the authority's key. A forged manifest did the same to `braid get` | The kernel checks a type's text before it converts or exports (`a2bcede`) |
| The role load | Load a copy of another table's split, with statistics by which it meets a filter that no row does, and query it | **A wrong answer** for someone else: the empty map had the recipe of the whole split's, and a job on the true table gave 0 rows for 7 | A recipe names its table (`a4b02b0`) |
| One node's key | Change the name in a table's head while another site loads into it | That site signed its rows into the table of the thief's choice | It signs for the table that its loader named (`35b7316`) |

The first is the type attack above by another door. That fix had checked types as they entered the API, and the ledger is a second way in; so this one
checks where the text is used. A collation needed a check of its own, since `VARCHAR COLLATE nocase OR (SELECT ...)` keeps its brackets balanced.

Nothing came of: `store.Vouch` from another site, or with `../..` as its owner; asking another site to attach or read files; renewing another's certificate;
joining with another authority's token; or true warrants for other heirs. These are in `thief_test.go`. By reading only: the shelf gives a file just to a job
that has made the same bytes itself, and a user's SQL cannot alter a recipe other than its own. Not attacked: etcd's peer protocol, from a voter.

## Malformed messages

Leads and drivers indexed by whatever a peer said. `FuzzPeers` changes fields of the real messages in simulated runs, since random
bytes would hardly ever name a live feed.

| | Runs | Places in `lead` and `job` that panicked |
|---|---|---|
| Without the checks | 1,799 | 15 |
| With them | 3,519 | 0 |

We did not recover from panics, which would leave a decider half changed. The checks refuse only what a reader cannot follow: a sound
message that is refused would break its stream for ever. For that reason every message in the simulator must pass them. A message
that is well formed and false can still spoil a job. The model itself stumbles on some garbled runs, which ends them early.

## Decoders

The first 18 targets ran for 15 s on two busy cores, which is little. `FuzzBlobs` found a manifest with a negative number of shares,
on which `Check` panicked. A search of the tree for every `Unmarshal`, `Decode` and handler then gave 11 more targets (`8a7b58f`).
All 29 then ran on two busy cores for 45 or 60 s each; `FuzzDoors` for 5 minutes (128,000 inputs), and `FuzzDirectives` for 4 after its fix (323,000).
Those that write files are slow, and saw only thousands of inputs.

| Reads | Fuzzed by |
|---|---|
| Every procedure of the API, joins, calls between nodes, the store's and the dashboard's paths, Postgres after login | `node`: `FuzzDoors`, against a whole node in the fuzzer's process |
| Streams, tunnels, gossip, the peers file | `mesh`: `FuzzStreamBytes`, `FuzzNews`, `FuzzPeersFile` |
| Orders, reports, bulletins, news | `sim`: `FuzzPeers` |
| Directives | `site`: `FuzzDirectives`, with a real store and kernel |
| A job's status or story, a site's report and checkup | `survey`: `FuzzStory`, `FuzzReports`; and as the command line prints it, `FuzzAnswers` |
| Parcels | `wan`: `FuzzBatches`, `FuzzReplies`, `FuzzPings` |
| Files of rows, lists, packed parts | `lane`: `FuzzIndex`, `FuzzDecode`, `FuzzUnpack`, `FuzzPatch` |
| The pipe from the kernel | `kernel`: `FuzzReplies` |
| Ledger records, blobs, seats, rolls, backups | `ledger`: `FuzzDecode`, `FuzzBlobs`; `voter`: `FuzzMarks`, `FuzzRolls`, `FuzzBackup` |
| Configuration, certificates, keys, profiles, the data folder's label | `node`: `FuzzConfig`, `FuzzFolders` |
| The logs of Iceberg and Delta tables (added with [G4](bugs/G4.md)) | `lake`: `FuzzManifest`, `FuzzManifestList`, `FuzzIcebergMetadata`, `FuzzDeltaLog`, `FuzzVector` |
| Join tokens, signatures | `pki`: `FuzzToken`, `FuzzSignature` |
| Postgres before login, SQL values | `FuzzNoSessionBeginsWithoutTLS`, `FuzzAParameterStaysOneValue`, `FuzzAValueStaysInItsLiteral` |

**Changing bytes was not enough.** I could see by reading that a story or a block of rows with lists of unequal length would panic.
In 40 s each, 69,000 and 275,000 inputs found neither: nearly every change breaks the encoding first. Changing *fields*
(`lab/garble`, from `FuzzPeers`) found both within the first 17 draws.

| Found | Would have | Now |
|---|---|---|
| A story or status whose stage lacks a site, or whose market lacks a group | stopped the node that showed it, since the dashboard reads stories outside any handler | `job.Status.Check` |
| Rows from the kernel without their block, or with short lanes | stopped the node that served a Postgres client | they count as the child's crash |
| A task to map a file in place that names no place, after 66,000 inputs | stopped the node | `Directive.Check` |
| A status without its job; a negative count of groups | stopped the command line | printed as empty |

**Left to their libraries:** TLS, HTTP, etcd's log, database and peer traffic (a backup is checked against its hash first), an
S3 store's answers, and Parquet, CSV and JSON, which DuckDB reads in a child. A child reads its parent's requests unfuzzed: it can
only lose itself. The parent trusts the shape of the child's answers to its own planning queries.
