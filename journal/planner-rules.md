# The planner's rules have names

**Conclusion.** The planner has 34 named rules: 12 logical ones in `rewrite.Rules`, and 22 in `split.Rules` that decide what crosses the links. Each is
declared beside its code, with SQL before and after and its reason, and `braid explain` names those that shaped a plan. One test runs each rule's example and a near
miss through the real kernel against DuckDB. The restructuring (5fe89a9) changed none of 5,715 recorded plans.

## The problem

A review of 36a4672 found one node type of 27 fields, rules that matched on SQL text, and no test for each rule. The tests compared answers, and every
rule leaves the answer alone, so most rules could have stopped applying without any test failing. One test shows that this was no idle worry:
"key follows sites" in `TestSavings` has never exercised its rule. The harness blanks the maximum of a large column, which makes that column look
local too, so the key stays as written. The rule's new example failed until it used another column.

## Options

Only the chosen one of each pair was built; the others were judged by reading.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How are rules run? | A list of passes, each run once. Seven rules share the pass that pushes filters down | Independent rules, repeated until nothing changes, as in DataFusion. Join order depends on the filters that have been pushed, and those on the join order, so the plans would have changed |
| How are the physical rules chosen? | By bytes, in plain code for each operator, which records a rule where it commits to it | A memo with costs, as in CockroachDB. A plan is made again in mid-job and must keep the stages that have started, which the present code does by construction |
| Where do the examples live? | In the rule's value, where the test runs both the SQL before and the SQL after | In comments, which nothing would check |
| One type for each operator? | One `Node` of 14 fields, five of which are specs that are nil for other operators | An interface. Nearly every walk treats inputs, columns and sizes alike, and would have needed a method on eleven types |
| How is "no plan changed" shown? | Record each plan with all that it was made from, and make it again after the change | Golden files. A plan follows the bytes that its job has seen, so they would change with the codec |

Five places read SQL text, to find a ranking function, a `min` or `max`, a string literal, a window's default frame, and rows on which no SQL was pending.
They now ask the tree. `TestRulesDoNotMatchOnText` forbids the means of doing so in `rewrite` and `split`. Expressions are still compared
for equality by their canonical SQL, and types are still DuckDB's names for them.

## The plans did not change

    go test ./internal/plan -run 'TPC|BenchmarkJobs' -record FILE     # before
    go test ./internal/plan -run Recorded -replay FILE -v             # after

| Recorded from | Queries | Plans, counting each made in mid-job | Different |
|---|---|---|---|
| TPC-H, TPC-DS and the benchmarks' jobs | 151 | 1,860 | 0 |
| The cases, savings, join orders, and one world each of random and mutated queries | 487 | 3,855 | 0 |

A plan's hash covers its stages' SQL, titles and guesses. Both were run on the restructuring before it was rebased.

## Left

What the binder does (subqueries to joins, set operations to GROUP BY, an aggregate `OVER ()` to a join) is translation, and has cases but no rules.
The flags that turn rules off (`no-sieves`, `no-bars`) and some stage titles ("sift", "find a bar") keep their old words; `docs/sql.md` maps the flags to the rules.
Most constants, now in a `constants.go` for each package, say truthfully that they were set by judgement.
