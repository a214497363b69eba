# Jobs' history, the forecast and failed jobs

| Test | Change | Why | Its twin |
|---|---|---|---|
| `TestEveryProcedureNeedsItsRole` | It also lists `Forecast` (monitor) and `History` (read) | Those are new | |
| `TestNoProcedureOrPageShowsAnythingOfARevokedTable` | Before the REVOKE, `Doctor` and `History` must show the mark too | The doctor quotes a failed job's error, and the history has its SQL. After the REVOKE, and to a monitor, nothing may show it, as before | |
| `web`'s `checkMetrics` | Two new series that alerts use need not be served in its night | That night has no named job | `TestNamesHaveSeriesThatOutlastTheirJobs` |
| `TestAJobHasTheTrafficOfEachAttemptOnce`, `ledger/slices_test.go`, `site/task_linux_test.go` | They pass traffic inside an `Account`, or one more argument | The signatures changed. No expectation did | |
| `pgwire/testdata/psql.txtar` and `expect.py` | They expect `"stale_input":""` between a job's SQL and its state | JSON keys are sorted, and the new one falls there | |
