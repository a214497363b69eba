# Where data may go

**Conclusion.** All code that chooses a site for data asks `permit.Rules.Ask(data, site, use)`, which answers yes, last resort or no. The one rule today is
membership: a removed site gets nothing, and a draining one gets no input, and work or output only as a last resort. "This table's data may not go to that
site" is one more function in `mesh.Config.Rules` (a074cf1).

**Problem.** A review found that such a rule would touch over twenty files, since `place`, `job`, the planner, `keep`, `membership` and `mesh` each chose sites by
tests of their own. Reading them showed four different uses of a site, for which draining means different things: passing a connection on, working on the data,
keeping output, and keeping input.

## Choices

These were argued, not raced.

| Question | Chosen | Why not the other |
|---|---|---|
| Is "the data" a job's or a stage's? | A job's: all the tables that it reads | By stage, more jobs could run, but a reader would have to follow lineage through filters and thresholds to trust it |
| How does the planner hear? | The driver turns off the savings that broadcast, if a site with input is barred | The planner runs in a child process and cannot call a function, and it could already forgo savings |
| A broadcast that cannot be avoided? | The job fails, and names the site | It would wait for ever |
| Two answers or three? | Three | With two, draining one of two sites would stop every job, for want of a second copy |

## Proof

`go test ./internal/sim -run RuleKeeps -v` plays 40 seeds with faults on four sites, of which the barred one has the best links and input of its own. When it was
written, that site got without the rule 177 groups to reduce, 274 pieces to relay, 133 second copies and 141 broadcasts or parts of earlier stages. With the rule it got none;
66 jobs on the table finished with the right rows, and 7 failed for a broadcast. The first run found a hole in the simulator's own model: a retry could still be *driven* from
the barred site, and a driver sees samples of keys. Repair is tested in `keep`'s table of cases, and detours in `mesh`.

## What a residency feature would still need

Residency was later built [stage by stage](residency-placement.md), and not as a rule here.

- A place to store the rules, and a way to set them.
- Lineage: a job that reads another's output names that output as its table, and not the tables behind it.
- A check in `braid get` and the Postgres server, which serve any site's users.
- A mesh connection is shared by all jobs, so a rule on transit applies to all data or none. Such a relay sees only encrypted bytes.
