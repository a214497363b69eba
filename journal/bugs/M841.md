# M841: `wait -n -p pid` does not set `pid`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M643](M643.md) found it. A pool of workers that looked up each one's row by `pid` finished with the last row four times. The functions that stand in for `wait` and `kill` had local variables such as `pid` and `status`, which hid the script's own from `-p` and from traps.

## The fix

Their variables all begin with `braid_`, and `kill` no longer sets `IFS`.

## What it cost

Nothing.

## The test

`TestWaitAndKillHideNoneOfTheScriptsVariables` in `internal/kernel/confine`, seen to fail without the fix.

## Attempts to break it

A second tester ran 169 command lines and scripts as jobs on a real node, at 9937895b and at c0ecb245, and compared the results. Three use `wait -n`, one of them with `-p pid`, and all gave the same rows. None printed `pid`; the renaming was only read.

## Since then

The code that read shell scripts is gone ([M1080](M1080.md)). [This list](../changed-tests/exit-statuses.md) says what became of its tests.
