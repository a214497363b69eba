# The tester of the last fixes

I read each fix since dfaaaf3e, and tried to break it on real processes. Where I could, I gave the same input to dfaaaf3e and compared the answers.

## Finds

| Bug | What | Since |
|---|---|---|
| [M3330](../bugs/M3330.md) | A parameter for a `REAL` column gets 64 bits beside a divisor's `CAST(x AS FLOAT)`, so filters and a `DELETE` take other rows | The fix of M3243 |
| [M3332](../bugs/M3332.md) | A write that waits for its columns rounds `$1::VARCHAR`, which it used to refuse | The fix of M3244 |
| [M3333](../bugs/M3333.md) | A kept day that all sites skipped reads as empty, if one site had missed the day before too | A remainder of M3220 |
| [M3331](../bugs/M3331.md) | A waiting query that names its table only through a macro still rounds its string | A remainder of M3008 |
| [M3334](../bugs/M3334.md) | `FLOAT '0.1'` keeps 32 bits beside casts that get 64 | The fix of M3243 |

M3330, M3331 and M3332 were fixed while I worked. Their scripts then passed, and so did further forms of parameters and macros.

## What held

- **Lists in writes (M2860).** About 60 statements with `= ANY($1)` or `<> ALL($1)`, in `CREATE TABLE`, `INSERT`, `UPDATE`, `DELETE` and `MERGE`, with up to 1,000 elements, answered as before. Only the name of such a column without an alias has changed.
- **The check after a job (M3008).** It refused the rounded string in a plain query, a view, a scalar macro over a column, `COPY`, a cursor, `IN` and `ANY`, on new and used connections. It refused no exact one.
- **`ILIKE` (M2616), cursors, and parameters beside `extract` (M3240).** Some 50 queries showed no regression. Collations, grouping, stars and columns' names were among them.
- **Retention (M3220, M3222, M3223).** I shortened the policy day by day over 27 shapes of table, with working days, sealed holidays, hours, pauses and a late site, and compared 18 of them with dfaaaf3e. No sound table began to wait. Many stopped waiting for their days of rest.
- **Moved folders (M3142).** A compaction is refused on a repeat too, `--replace` and `--append` then work, and new days and late files load as usual.
- **`braid forgo` (M3301)** took 0.1 s while two other sites' loads kept failing, and spared their failures. I had no slow links, so this shows no more than that it still works.
- **The budget (M3320).** One user had 160 waiting Postgres queries of 200 KB each. `braid jobs` and `braid cancel` took under a second, and all 160 were answered.

## Only read

The fixes of M3300, M3100, M3245 and M3246. Of M3225 I played only that a backfill is still refused.
The fix of M3261 to M3263 came in my last minutes. I ran its unit tests and the script of M3262, which passed. I stopped the script of M3261 after 140 s, without an answer.

## Leads

- After the refusal of a compaction in a moved folder that has no other partition, the same command without `--skip-loaded` loads the rows a second time, with no warning. I saw that once, and did not try dfaaaf3e. The refusal's advice to leave that flag out makes it easy to do.
- By reading, a node never writes `outbox/caught-up` while one node of its site stays down. If such keepers restart with a notice while the third keeper is down, jobs may wait for that one even after the notice has been delivered.
- A table with hours keeps one day more than a table of days under the same policy, also in dfaaaf3e.
- The check after a job looks only for fractions and bytes. A literal time with an offset, beside a column that had only NULLs, may still be read as DuckDB reads it. I did not play that.
