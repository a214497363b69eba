# V3: A failed job whose name differs in case is forgotten, and the old rows return

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who reviewed the design found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer. Promise 13. 3 of 3 runs. It needs a `history` that is shorter than `outputs`.

`total` finishes, and the newer `Total` fails, so `FROM total` and `get total` are refused. Once the failure is older than `history`, both give the old rows with exit code 0. With one spelling they stay refused.
Seen once, with the default policy: after a finished `Roll`, `FROM roll` gives its rows, but `get --last-finished roll` and `wait roll` take the older `roll`.

Cause: the rule is written twice. `newestNamed` in service/jobs.go folds case. The `name/` keys (`Publish` in ledger/job_write.go), `Service.find`, and `outdates` and `superseded` in keep/decide.go go by the exact spelling.
Fix: key a name by its folded form everywhere, and keep the newest submission in that record, so that nothing depends on old jobs' records. That mends V8 too.

## The fix

A name's jobs now leave the history in the order of their submission, whatever their case: `Ledger.Forget` does nothing while an older job of the name has a record. So no older job ever becomes the newest. [names.md](../names.md) has the design.

## What it cost

A job can stay in `braid jobs` for longer than `history`.

## The test

`TestANameNeverMeansAnOlderJobAgain` and `TestAFailedJobOutdatesTheOutputBeforeIt` in `internal/ledger`. The script of V3 in `check/bugs`, which shows the bug without the fix.
