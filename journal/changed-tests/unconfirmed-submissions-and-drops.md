# A bare submission is confirmed at two sites, and every drop is a correction

| Test | Change | Why | Its twin |
|---|---|---|---|
| `TestAJobThatWaitsForASecondSiteUsesOneThatJoins` in `internal/serve/membership`, and `check/bugs/I13_*.py` | The `submit` while the second site is down must fail with "recorded, but not confirmed", where it had to succeed | [M224](../bugs/M224.md) | Themselves: the job must still wait, and finish once a third site joins |
| `check/bugs/I10_*.py` | Accepts that exit too | The same | Itself: its verdict is unchanged |
| `cmd/braid/testdata/repeats.txtar`, the drop of the oldest date | The name must lose its output, where it had to keep it; `--last-finished` must still give it | [M403](../bugs/M403.md) | Itself. `check/bugs/M252_*.py` makes the old demand of an attached table that ages |
| The same script, `of_multiplied` | Its oldest date is not dropped any more | That drop would now take the name by itself | Itself, for the table that is made again |

## An independent reader's verdict

A model that did not write the change compared this list with the differences. The list is complete, and the first three rows are as strict for the new rules.
The fourth gives up a case that no drop can make any more: aged rows beside a corrected view. `refuseIfCorrected` looks at views before it looks at rows, so ageing cannot hide one.
