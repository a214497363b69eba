# The security claims, one by one

An independent reader went through [docs/security.md](../docs/security.md). Every test that it names was run, and passes. The table has what was run beyond those, on real nodes unless it names a Go test.
"Its tests" means that nothing more was tried.

| Claim | Also tried | Result |
|---|---|---|
| One port; only `/healthz` without credentials | Its tests | Holds |
| A stranger's connection is closed in time | Connections that stay silent, drip Postgres's first message, repeat a wrong token, or only ping | Closed after 15, 30, 45 and 45 s |
| A stranger's requests are bounded | 512 connections that take no answers; oversized headers; 3,000 unfinished handshakes | **False:** 854 MiB. Mended in [G8](bugs/G8.md) |
| Dashboard, metrics and profiles need their roles | Its tests | Holds |
| Mutual TLS; a certificate names one node | Its tests | Holds |
| A join token admits only what it says | A removed node's name, a name in use, another site, that site in capitals | Each was refused |
| A removed node is refused | One that was removed while up; one that was removed while down, and started again | The first stopped. The second could not reach the ledger, gave no later output, and was not listed again |
| Each call needs a role; tokens can be revoked | A cursor that is older than the revocation; administrators who revoke or demote each other | **False** for the cursor. Mended in [M163](bugs/M163.md). [B19](bugs/B19.md) holds |
| Only its owner changes a job; caps on priority | Its tests | Holds |
| A node cannot load as another site, nor get round that | Its tests, and an heir's warrant after `--undo` by reading | Holds. The undo takes the warrant out of the ledger, so only a node that is taken over can use it again, as the limits say |
| A forged type runs no SQL; a load reads only what could be attached; shared maps | Its tests | Holds |
| A job's SQL reaches only its inputs | Its tests | Holds |
| Programs are confined | `setsid`, to outlive the command, to hide memory and to hide a failure (`TestANewSessionEscapesNoLimit`) | Holds. They now also see braid's own program ([M5](bugs/M5.md)) |
| Attached places; a store's keys | Its tests | Holds |
| A name stays its first user's | 29 statements and names of jobs ([G5](bugs/G5.md), [G6](bugs/G6.md)) | Holds |
| Reading and administrative acts are logged | The logs of those runs, which were also searched for a user's token and a join token | Each act had its line, and no token was there |
| What runs is what was checked | 17 more places for a statement ([G1](bugs/G1.md)) | Holds |
| A Postgres client's query has limits; the catalog shows no other users | `pg_roles` and `pg_user` as a new user; a client that is killed while its query waits | Holds, but the job was left behind. Mended in [M161](bugs/M161.md) |
| No user can take the catalog | Ten kinds of large definition; 100,000 views | **False.** Mended in [M162](bugs/M162.md) |
| No user can fill a node's memory with connections | HTTP connections that take no answers | **False.** Mended in [M160](bugs/M160.md) |
| A malformed message or file does not stop its reader | Records in the ledger that cannot be decoded | One stopped some upkeep, and could not be removed. Mended in [G2](bugs/G2.md) |
| Tasks' reports, hostile logs, sizes of requests, unknown formats | Its tests; the fuzzers only on their seeds | Holds |

A node was also killed in the middle of a result of two million rows. psycopg's stream, cursor and `COPY`, and JDBC with a fetch size, each raised an error, and none ended as if it were whole.

Not tried: a browser, a real S3 store, memory bugs in DuckDB, and `govulncheck`. Clients still take a removed node's key for a member's, as the limits say.

A second reader saw that this table covers each claim and that each test named in either file exists, and ran the reproductions of G2, G8, G11 and G17 again. The claim about a user's connections had one gap left, unanswered pings, which [M160](bugs/M160.md) now counts.
