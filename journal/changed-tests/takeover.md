# Tests changed when the rule for taking over a job moved to the atlas

This is the verdict of an independent reader (a model), who wrote none of these changes.

| Test | What changed | Verdict |
|---|---|---|
| `TestHeirsComeOneAtATimeAndShareTheJobs`, from `run/driver` to `decide/job/atlas` | It passes the time as an argument, and calls `MayTakeOver` | As strict. It has the same 60 jobs, the same three moments, and the same counts of 0, 60, 120 and 0. The last case gets its time of being outnumbered from `InTouch` and no longer sets it, so it covers more |
| `TestAnOfficeWithoutJobsKnowsWhenItWasLastOutnumbered` in `run/driver` | It calls `MayTakeOver` and `InTouch` | As strict. Only the call differs |
| `TestDecidersTypesHaveFewMethods` in `house`, now `TestTypesHaveFewMethods` | It counts every package, and lists ten large types with limits of their own | Stricter. None of the ten is in a pure package, so those keep their limit of 50 |

Two things are not held by these tests. No case of `takeover_test.go` has a stranded site or data that may not go to the heir, and the old test had none either.
And nothing makes a large type's limit fall when it loses methods, so it may grow back to that limit.

The simulator lost its own copy of the rule. Its heirs now come in the real order, so a seed may play differently than before.

## The case of `GROUP BY ALL` in `cmd/braid/testdata/oddsql.txtar`

DuckDB 2.0.1 [changed its answer](../duckdb-2.0.1.md) to the old query. The script now demands the new answer exactly, and gets the old three rows from a `HAVING` that reads another column. So it is as strict, and covers both rules.
