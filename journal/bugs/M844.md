# M844: A script for `sh` that only calls another changes its `echo`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M642](M642.md) found it. `echo "a\x41"` gave `aA`. Braid ran every script that it had edited in bash, even if the only edit was the variable that tells a callee whether it is tested.

## The fix

That assignment is plain sh, so a script with no other edit stays with its own shell. A script that sources one that needs bash starts in bash, so that it does not begin again there.

## What it cost

Such a script is edited in place, line for line, so it sees the assignments if it reads its own text.

## The test

`TestAScriptThatOnlyCallsOthersKeepsItsShell` in `internal/kernel/confine`, seen to fail without the fix.

## Attempts to break it

A second tester ran 169 command lines and scripts as jobs on a real node, at 9937895b and at c0ecb245, and compared the results. Scripts that only call or source others kept their output, with one exception: data after `exit` that looks like a call gets the assignment too, and reaches the rows (M890). A script for `sh` that reads `$!` runs in bash, so its `echo` has changed (M891).

## Since then

The code that read shell scripts is gone ([M1080](M1080.md)). [This list](../changed-tests/exit-statuses.md) says what became of its tests.
