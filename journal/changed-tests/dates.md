# Tests changed for waiting by default

All of these are stories in `internal/decide/await/late_test.go`. Each expected a job to go on where it now waits, so each new expectation is stricter.

| Story and filter | It expected | Why that was wrong |
|---|---|---|
| c is a day late: BETWEEN to the month's end, and `strftime(day, '%Y-%m')` | no wait for today and tomorrow | E8 |
| c has a gap: `true`; c stopped in the middle of a day: `true` | a wait for the newest period alone | B4 |
| c stopped weeks ago, with and without a mistyped year | no wait | B17 |
| the data is years old: `day = current_date` | no wait | E9 |
| a mistyped a later year: `day = '2022-03-02'` | no wait for a date that the filter names and a has | E9 |
| c stopped weeks ago, among the doubts | a warning | It is now a wait, which the story of that name checks, so this one is deleted |

## Scripts and other tests

| Test | Change | Why it is as strict |
|---|---|---|
| `late.txtar` | A site that stopped weeks ago must hold the job, where it gave a warning (B17). The warning that a reader inherits is now that of a day which every site skipped | A wait is stricter than a warning, and the inheritance is still checked |
| `files.txtar`, `types.txtar` | `braid forgo` follows loads that fail on purpose in tables without dates, which now hold jobs (B4) | Every check of the table's rows is unchanged, and `files.txtar` also checks the hold |
| `reload.txtar`, `replace.txtar`, `strict_test.go` in `attach`, "a converted file beside its original", `TestALoadThatIsUpsetHalfWayCanBeRepeatedAsItsErrorSays` | The same, after loads that are refused on purpose | Every check of the rows is unchanged, and the last also checks the hold |
| "failed loads that a job does not need" | A failure in an older date, or in a mistyped one, must hold a job that may read it, where it gave a warning or nothing (B4) | It still checks that a job which rules them out runs |
| "a skipped date that a timestamp names" | A filter that is not on the partition must wait for the gap, where it gave a warning or nothing (B4, J3) | It still checks that a job which rules the gap out, now by `day`, is neither held nor warned |
| `TestWhatBecomesOfAnAwaitedLoad` | It calls `noteSetbacks` before `withLoads`, as the driver does, since failures are now found only there | Its expectations are unchanged, and it has one more case |

## The independent check

The entries were compared with the changes to `late_test.go`, `pin_test.go`, `mistakes_test.go`, `late.txtar`, `files.txtar` and `types.txtar`. Each changed expectation there is a wait in place of none or of a warning, or a `forgo`
after a load that fails on purpose, and none is weaker. The reproductions of these bugs were unchanged. One thing had been lost: the month to date was the only check that a sound site is not awaited for such a filter.
`TestAMonthToDateNeedsNoDayThatTheTableNeverHasSoSoon` checks that again, for tables whose loads show it.
