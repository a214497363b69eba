# Tests that changed with uploads and prepared statements

| Test | It checked | It now checks | Why |
|---|---|---|---|
| `pgwire`, `testWritesInPgx` | An `INSERT` after `BEGIN` is refused, so the table is empty after `ROLLBACK` | The `INSERT` is accepted, an `UPDATE` is refused, and the table is still empty after `ROLLBACK` | A transaction may now change one table. `testTransactions` has eighteen stories |
| `pgwire`, `statements.txtar` | `DROP TABLE` after `BEGIN` is refused, and the table stays | It stays if the connection ends without `COMMIT`, and if a second change is refused before `COMMIT` | The same |
| The same | `CREATE TABLE t (n INTEGER)` is refused | It is refused with `PRIMARY KEY` | Columns may now be listed with their types |
| `pgwire`, `psql.txtar` | `CREATE TEMP TABLE` is refused by name | `CREATE SEQUENCE` is | Temporary tables exist |
| `pgwire`, `with_psycopg2.py` | `COPY` into a loaded table is refused as unsupported, and names `braid load` | It is refused as no SQL table, and names `braid load` | `COPY ... FROM STDIN` exists |
| `ddl`, `TestParse` | `CREATE TABLE t (a INTEGER)` is refused | Four malformed or constrained lists are | As above |
| `flight`, `errors` | A parameter gives some error | Too few values give an error that says so | Parameters exist |
| `flight`, `rights` and `interrupted` | A fetch fails after a revocation, or a kill; the cursor is then closed | The same fetches fail; the cursor is not closed | ADBC now closes a prepared statement with the cursor, and that call rightly fails too |
| `membership`, four tests | | The same | They pass the ledger handle that the functions now take |
| `web`, the made-up nights | | The same | Their times are in UTC, as the page's now are |
| `labtest.Rounds` | It counts the rounds of a site's first node | Those of all its nodes | Either node may take a drain's call. Its other users have one node at each site |
