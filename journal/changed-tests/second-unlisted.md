# Changes since 82f0afa that no other page lists

An independent reader went through every line that was changed or deleted between 82f0afa and the fix of [M108](../bugs/M108.md) in the Go tests, the scripts and the reproductions.
Every expectation that was removed or loosened has an entry on another page. These changes had none, and none is weaker.

| Where | Change |
|---|---|
| The reproduction of [B14](../bugs/B14.md) | It moved into `internal/sim` as `TestNoGroupWaitsForABroadcastAtTheSiteThatGetsItLast`, with the same seed and demand |
| The scrub tests of `internal/ledger/voter` | `scrub` also returns its sums, and all members must now agree on them |
| `TestACopyThatFailsForAWhileIsNotOfferedAndThenComesBack` | It also demands that the store has nothing unreadable afterwards |
| The transcripts of `internal/decide/job` | `slow` can say how many bytes of a file have crossed |
| `internal/source/lake`, `internal/serve/membership`, `internal/serve/service` | Calls and fixtures have a new result, parameter or field, and expect what they did |
| `internal/run/attach`, `internal/kernel`, `internal/run/load`, `internal/plan`, `internal/serve/survey` | Lists gained cases, which moved the old lines |
