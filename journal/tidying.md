# Tidying

What was redesigned when the whole tree was read again as a newcomer would, and why.

## The driver and the lead

Early starts, heads, rounds, shared maps and windows had each been added where they were nearest. So `commit.go` matched, committed and
reviewed; `dispatch.go` chose nodes, tracked runs and judged failures; and both packages had a `stage` of over twenty loose fields,
some of which had to be reset by hand with the layout.

- **One file for each step,** listed in order at the top of `job` (`b3c3c82`) and `lead` (`49e0083`).
- **What is lost together is one struct.** A stage's `exchange` is all that it has under one layout, and goes in one assignment.
- **A decision has one view of the network.** A closure for making it had been passed through five functions, while others made their own.
- **One meaning for a word.** *Recall* and *memo* were both a new driver's and the shared maps', which are now *reused* from a *cache*
  (the debug log says `op=reuse`). `site.Head` had nothing to do with a share's head, and is an `Office`. A job's size is asked by
  name (`isSmall`, `isLarge`), and an operation's sort likewise, where both were compared with numbers.
- **A worker's inventory** has its own lock and its own tests (`482e7f3`).

**How we knew that nothing changed.** The simulator's whole trace of 600 seeds, of all four kinds, hashed alike before and after each
move in `job` and `lead`. That is far stricter than its checks, and takes 15 s. It does not reach the shells, nor what reads the log: the
new name broke a test and a count in `check/reach.py` for a quarter of an hour, until real nodes were run.

**Three bugs,** found by reading. None could give a wrong answer, and the simulator had met none.

| Bug | Cost | Shown by |
|---|---|---|
| A file shipped between the loss of its link's carrier and the next decision went to the node that had left | That repair or hand-over waited until the lead changed | `lead/testdata/ship` |
| A refusal to look up a job's splits was reported once | If the report was lost, the job waited for ever for that site to map | `lead/testdata/refused-splits` |
| A pack that failed just after its layout was replaced marked a group of the new one | A panic of the lead, if that had fewer groups | `TestAFailedPackSaysNothingOfTheNextLayout` |

Fifteen new transcripts tell the newer paths, among them `keysRecur` on either side of its limit.

**Left as it is.**
- `usualEnd` goes by the average byte's link, so a link that holds two thirds of a stage's unsent bytes never looks late unless it has
  slowed. It gets so only by wrong guesses of size, on top of a horizon of 12 s at most. Any cure moves groups that are half sent, and
  needs timed runs to judge.
- `Lead.Release` goes through a kept owner's files whenever the ledger is asked about it. It sorts only those that go, the ledger's
  answer is a list as long, and `site/sweep.go` spaces both out to a twentieth of a core.
- The simulator's lead posts a bulletin at any change of a link, and the real one only at one of 6%.

## The ways in

A cluster was set up by the operators' guide, and its verbs were given wrong input. That found more than reading did.

| Fault | Now | Commit |
|---|---|---|
| `get JOB notes.txt` deleted that file to make its folder. As root, `get JOB /dev/stdout --format csv` put a file in the place of the machine's link. | `get` and `backup` replace only a plain file, and only with a file | 6c60071 |
| After `declare --seal-by dya`, no job waited for any late log, and nothing said so | Refused, if the table has partitions and none has that column. Before the first load a typo still passes, and that load is refused | a062f6e |
| A psql query with `' FROM pg_catalog.pg_policy '` in a string was taken for psql's own, and got no rows | The pattern cannot match inside quotes | 7befe20 |
| A failed `init` left a profile that stopped the next try; a node could join at a running node's address | It cleans up; refused | 9e6ca3f |
| A request id that was used again for other SQL, or whose job had failed, gave "is submitted" | It warns, and says how the job ended | b8f9e0c |
| `braid sql` dropped its output even when fetching it had failed (found by reading) | It keeps it, and names the `get` | 86f70e0 |
| A store that stopped in the middle of a listing held every later job on the table (found by reading) | A listing stalls out as a transfer does | 9f808fe |
| Under Debian's cron the guide's line gave `braid: not found` | It sets `PATH`, and a test runs it | f556728 |

- **Verbs** added themselves in `init`, so no file said what braid can do, and the help was 31 verbs by the alphabet. `allVerbs`
  lists them by purpose.
- **`deal`** is a package. It was a method of the API's handlers that `node` handed down to `attach`, against the direction of
  imports, and "three copies" was written in three places. `keep.Hold` replaces two copies of one loop (bb1c8f3).
- **`service.Submit`** carried one error through five steps. It is now a straight line, and the look for an earlier submission
  stands apart. Names, drops and error codes have their own files.

Left as it is: a `braid drain` that is still waiting begins the drain again after an `--undo` (since fixed, as [I6](bugs/I6.md)); two
administrators who revoke each other at once may both succeed; the claim on a name is freed by `drop` but not by expiry; and a
link cap for a mistyped site caps nothing, since that site may be yet to join.

## `wan`, `mesh`, `pki`, `store` and `ledger`

Files that held two ideas were parted: floors from a path's measurements, rerouting from dialling, fetching and scrubbing from transfers and checks, and drops from the rest of a table.
The two ways to begin a load became one. `DropPartitions`, which only tests called, went in `42ea073`. `pki` needed nothing. Besides [a node that never came back to its lead](site-leads.md), there were three bugs:

- A process that ran out of open files just as it confirmed a durable hold took that for a failed sync, and deleted its copy (`8618e45`).
- Submitting a finished program's job again left the program, of up to 4 MiB, in the ledger (`42ea073`). One whose job is never recorded stayed until [M123](bugs/M123.md).
- If writing the file of peers and decrees failed, it was not tried again until they changed (`a536dea`). This one has no test.

## The planner and the kernel

The planner's packages already followed a query's way, so the work was mostly a hunt for wrong answers. It found
[eleven false assumptions](planner.md#queries-written-against-the-code), all in unusual SQL.

- **The kernel no longer knows collations** (`5319881`). It spelled them into types, found them by creating a table, and applied them to
  keys. But the binder leaves any query with a collation whole, and a table cannot have one, so only tests ever did this. With it went
  the one place where a type's text stood outside its brackets.
- **One way to quote.** Strings were quoted in three packages and names in two. Now `sqltext` does it.
- **A file for each idea.** The kernel's `run.go` held parts of five other files; the clerk, partitions, scopes and blocks now have their own, and the
  package opens with its three kinds of request. In `plan`, pruning and seals are apart, `rewrite.Query` is a list of its passes, and WITH, the
  modifiers, keys and types each have a file.
- **A row's order is an operator.** Where order must outlive a join or a stored stage, the binder adds a Sort, and one pass drops all that
  nothing depends on. Before, each place that could lose the order had to remember it, and most did not.

**Left as it was.** An exact quantile other than the median still needs one reducer's memory for all of a key's values. Computing it from counts
needs DuckDB's own interpolation: the obvious formulas gave its very bits in 89% of 9,000 groups of integers, and in 99.9% of decimals.

## The simulator, `place` and the lab

`sim` had two jobs in one `world`. A prediction of terabytes carried a storm that never blew, an audit of toy rows that it did not have, and jobs with empty toy plans.

- **The world knows nothing of rows or storms** (`f724974`). It has two seams, in `seams.go`: a *kernel* says what tasks cost and write, and a *witness* is told what passes.
  A *trial* is both, and since only tests hold trials, it lives in their files. What ships is 2,600 lines, of 3,700. Rules 5 and 6 need no rows, so predictions are still held to them.
  Two packages were the other way, but faults and audits reach into every node and disk, and nearly all would have been exported.
  The whole trace of 400 seeds, of all four kinds, hashed alike before and after.
- **Two bugs of the predictor** (`43b13a4`), found by reading it beside the lab: a link's change with `for` never ended, and a link that began at `mbps: 0` carried everything at once.
  The reference runs have neither.
- **`place` keeps each kind's ways by reducer** too (`4e06197`), where its innermost loop had gone through them all. 640 answers hashed alike. Its opening now tells the steps of
  the priced rule, and a way that is worth trying is a *prospect*, since a *lead* is something else.
- **Its tests solve each problem once** (`99921ae`). A flapping link that moves no group poses the same two problems in turn, and each was solved anew; every answer is still checked.
  Under the race detector, side by side with the old on two cores each, they take 77 s, not 198, and 118 s of CPU, not 249.

The lab and `gauge` needed little: the lab's faults and its meter have their own files, and a slowed node no longer forgets all errors but its last.

## From nothing

In fresh clones of `fa15506` with empty caches, `make demo` took 65 s for a user who is not root and 111 s for root, with the build. `make test` passed for root. For the other
user one test failed: it took being allowed to give a folder to `nobody` as proof of being root, and the user was `nobody`. The whole suite also passed on two cores, in 53 minutes,
before this tidying. For that the Makefile had to count the cores that it may use, and not those that the machine has.
