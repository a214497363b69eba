# Changes that no other page lists

An independent reader went through every line that has been changed or deleted since 99beb76 in the Go tests, the scripts, their data and the reproductions. No test is newly skipped.
Two tests have lost their names, and both have entries, in [leaving.md](leaving.md) and [owed.md](owed.md). The Go reproductions that moved into their packages keep their demands.

These changes had no entry. None is weaker.

| Where | Change |
|---|---|
| `internal/house` | The new packages `outbox` and `durable` have their layers. The limits are the same |
| `labtest.Cluster.Check` | It finds an output and saves it in two calls, so that it can share its body with `CheckUnconfirmed` |
| `internal/decide/await` | The stories give the calendar two kinds of filter and a time. Two of them have one more filter |
| `internal/storage/keep`, `internal/decide/job`, `internal/serve/service`, `client`, `internal/run/load` | Fixtures have new fields or parameters, and expect what they did |
| `internal/ledger/voter` | `Restore` takes one more folder |
| `TestAJobReadsAnOutputsOtherCopyWhenItsSiteGoesDark` | It shares its set-up with new tests |
| `check/bugs/trial.py` | It has `own_mounts`, for K1 to K3 |
