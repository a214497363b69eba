# Residency as a constraint on the matching

**Conclusion.** The planner traces every column to the stored columns that it comes from, and gives each stage two regions: one for its pieces and reducers, and one for its parts.
The matching bars the other sites for that stage alone. A restricted key is cut by hash buckets, and its samples have no keys. So a driver never sees a restricted value, and may run anywhere.

**Problem.** [`permit`](permit.md) bars a site for a whole job. With a rule on `email`, a count by country over seven sites would then be reduced at two. It also leaves keys alone.
A driver gets samples of every stage's keys, and sends the bounds that it cuts from them to every site. Those bounds then stand in the manifest and the job's history, and hot keys are written into SQL.

## Lineage

| Option | Verdict |
|---|---|
| Parse each stage's SQL | It would not trust `split`. But it needs a second binder, and every job would pay for the parsing, since a later rule must reach earlier outputs. Not built |
| Follow the rewritten tree's columns | Chosen. It takes 38 µs of the 52 ms in which the average TPC-DS query is planned |

The tree has few kinds of node, because `bind` has already written out stars, whole rows, lambdas, macros and subqueries. What it cannot take apart is opaque, as are pivots and recursion, and
each column of that comes from every column that it reads. So `SELECT #1 FROM customers` is restricted even if the first column is not.
`split` makes a dozen columns of its own, such as a filter's hashes. Each is declared, and one that is forgotten counts as coming from everything.

- An exact count has no origin, and nor has its partial result. The partial result of `count(DISTINCT email)` is the emails, and that of `approx_count_distinct` is made of their hashes, so both are reduced in the region.
- A rank counts the rows before it, and is free. Other window functions depend on their `ORDER BY`, since `fill` interpolates by it.
- `email IN (SELECT ...)` as a value is computed from `email`. As a filter it restricts nothing.

## Keys

These were argued, and only the last was built.

| Option | Why not |
|---|---|
| Drive the job in the region | A site outside that has rows needs the bounds to cut its pieces. Manifests and histories would each need blanking, and a job over two regions would have no site to drive it |
| Take bounds only from the samples of sites outside | Those may have few rows, or other keys |
| Report the keys' hash buckets | Sixteen bits of a hash give away a date of birth |
| Put a bucket first in the key, and report marks that are spread evenly | Chosen. It is Spark's hash partitioning. One call in the lead covers samples, bounds, manifests, histories and hot keys |

The bucket is a column of the pieces and not an expression, so that tasks still merge in Go. A program's key is an expression, since its rows have fixed columns.

Hashing costs bytes, because a piece codes each key by how it differs from the one before. I had guessed that it would cost nothing. These are three runs each of the planner's test harness, on three sites with
3 and 2 million rows. The keys are `user<number>@example.com`, which compress unusually well in order.

| Key | Rollup: MB sent | Its tasks' CPU, against ranges in the same turn | Join: MB sent | Its CPU |
|---|---|---|---|---|
| Ranges, as without a rule | 3.7 | | 10.8 | |
| 65,536 buckets (b53a6c66) | 7.6 | +24 to 30% | 17.2 | +21 to 30% |
| A bucket for 16,384 rows of input, and at least 256 | 5.9 | +19 to 25% | 14.4 | +20 to 23% |

The number of buckets cannot follow a stage's guessed size, since a new plan would then rename a stage that has begun.

What a restricted key gives up:

- **Order.** A sort is cut only by the unrestricted columns that lead it. If there are none, it has one reducer, and `explain` warns. A program's output is sorted within each part only.
- **Hot keys.** The planner is not told of them, so there is no skew join. All rows of a hot key go to one reducer.
- **Locality and overlap.** The matching takes every site to hold all buckets evenly, and no keys in common.

## Broadcasts

A broadcast join, a semi-join filter, a threshold, a quantile's brackets, a skew join and late columns are each left out if what they would broadcast may not go to some site with input.
A join without a key has no other way. My first design refused it, as `permit` does. Instead the other input gets a stage, and the join runs in that stage's reducers, which the matching puts in the region.
So the only refusals left come from two rules with too few sites in common. The planner does not merge the stages of two such regions, so counts over each can still be joined.

A side that scans a restricted column has no slices, even if it only filters by it. A slice's job has a stored plan without lineage, and its scan is all that it can check against a newer rule.

## Guards

The router is shown a network in which the stage's other sites are barred. `job/rules` refuses any other route or home. A lead lists no send outside a file's region, whatever it is ordered.
A packed part counts as a piece, since it is coded against pieces.

The simulator found one fault. A site that packs a part does so for all its receivers, while the rules judged each hop alone. With the lead's guard taken out, a random router then sent a packed part outside.

## Proof

**Lineage.** `go test ./internal/plan -run MarkedValues` gives each column a mark of its own, and restricts half of the columns at random. It reads every piece, part, sampled key and hot key for marks, and knows nothing of how lineage is found.
With `-marked-every 1 -seed 100 -worlds 4` it ran 1,090 queries: TPC-H, TPC-DS, all written ones, each rule's example and 200 random ones. It found 6,220 restricted marks, each where the plan knew of it.
Six faults were planted, one at a time, and it caught each: a union that follows only its first branch; no origins for opaque SQL, for partial results, for windows, or for a broadcast's renamed columns; and no hashing.
It cannot see a value that has been changed beyond its mark, such as a hash or a sum, or a number in a sampled key. Written cases cover those. Its first marks were consecutive numbers, and `m + 1` made false alarms.

**Transfers.** `go test ./internal/sim -run TheirRegions -seeds 4000` plays 800 worlds with faults and one or two regions. One in seven has a random router and scheduler.
It saw 26,297 pieces come into a region and 7,147 unrestricted parts leave one, and no restricted file or key leave. These worlds lose no link or site for good, since a job would rightly wait for ever.
`-run EitherGuard` shows that the driver's guard and the lead's each suffice, and that the check finds a piece, a part and a key by the second seed without them.
