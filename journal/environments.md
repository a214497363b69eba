# Environments of Python functions

**Problem.** [A function](python-functions.md) needs packages and a model at every site. A program's files live in the ledger and may have 4 MiB. scikit-learn with pyarrow has over 100 MB compressed, and a model may have 500.

| Question | Chosen | Rejected, all unbuilt |
|---|---|---|
| Who builds it? | The client, with uv, for the version and architecture that a node reports | Each node: it would need an index, and two might resolve other versions |
| Is the interpreter in it? | No. The nodes have one in `/usr`, as for programs | uv's standalone builds would free the nodes of that, but could not be fetched here to be tested |
| Who compiles it? | The client, without times or paths, so that the same packages give the same bytes | The function: its folder is read-only, so every start would compile again |
| How is it stored? | As 16 MiB chunks of a tar archive, which the store holds for the build at every site | As a job's output or a hidden table: those are at two sites, and every job would broadcast it |
| When does it cross? | When it is added, and by each site's lead for a site that was away | At first use: the night's first job would hold slots while 600 MB crossed 40 Mbps |
| When is its name bound? | When a query is submitted, as a view's tables are | When the function is created: `--replace` would then change nothing |

The name is a definition, so the check at submission, the refusal of a stale retry and the audit log cover it. A build has an owner's id of its own, so the lead repairs and drains its chunks as it does splits.
Rule 6 needed one new case: a build ends once it has neither a name nor an open job, and a backup lists the builds that had not ended.

**Each folder begins a new chunk,** and a site takes a chunk from any file that has its hash. So a retrained model crosses without its packages.
That would let a user read any split whose hash they knew, by naming it as a chunk. So a build is spread only after its client has sent every chunk.

**A function with no environment** gets the one named `default`, or else the node's own packages. Debian's Python has no pyarrow, so the first such job fails and names the command.
Only an administrator may change `default`, and a name stays its first user's after it is removed, since either would run one user's code in another's function.

## Limits

- An unpacked copy has no checksums. It is deleted after an hour without use, and at a restart.
- A site's drain checked only that two sites which stay listed every chunk. They now read it back ([M7050](bugs/M7050.md)).
- The record of an ended build stays in the ledger, as the proof that its files may go. It has about 60 bytes.
- A slice's hidden job does not keep a build. If that has ended, the job fails and no slice is made.
