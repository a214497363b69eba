# M42: `braid forgo` misses an earlier try of the load that was killed

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 6002 of the recorded check, `--long-cut`, at `688a4d6`, and seed 8016 before it. A loader was killed. The command was repeated and refused, with the advice that jobs wait "until `braid forgo feed` is run here".
That succeeded. But the first try's record was still open, became a failure after the policy's `idle-load`, and held every job on the table until the run ended. Through [M1](M1.md), those jobs held a drain.
No answer was wrong, and the job's status names the remedy, which is to run `braid forgo` again.

It is what the fix of [M40](M40.md) left. A command's success ends the open records of earlier commands that it repeats; its failure does not, and `forgo` acts only on failures.

`M42_forgo_misses_a_killed_try.py` shows it if its kill falls while the load is open, as it did in its one run at `688a4d6`.

## The fix

`forgo` now looks at the site's open loads in the partitions that it names, and asks the site's lead which of them nobody has renewed for 10 s (`keep.Silent`). It takes those partitions out of their records,
so jobs stop waiting at once, and nothing is left to become a failure. That also serves a killed load that was never repeated. It does not end the load: a loader that was only stalled
still commits, or is owed again when it reports a failure. A load that is being renewed is left alone.

## What it cost

`forgo` takes up to 10 s while a load is open in those partitions. There is one new call to a site's lead. A loader that has been stalled for 10 s when `forgo` names its partitions counts as failed, and jobs do not wait for it.

## The test

`TestForgoGivesUpAKilledLoadButNotOneThatIsRunning` in `internal/node`, and `TestASilentLoadThatIsForgoneLeavesNoFailureUnlessItsLoaderReportsOne` in `internal/ledger`. Both were seen to fail without the fix.

## Attempts to break it

On real processes, a loader was stopped, forgone and continued, with and without `--replace`. Jobs ran meanwhile, and had its rows once it had committed. A killed load of two partitions, of which one was forgone,
still held jobs on the other, before and after it expired. A killed load whose file was deleted before the repeat held jobs for good: see [M260](M260.md). The ledger's test failed with the fix undone.
