# M643: No background command is judged once the script has `$!`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it. `a & p=$!; b & q=$!; wait $p $q`, `a & p=$!; wait`, and a script whose `$!` was for a timer all finished though `a` exited with 3. Braid took any `$!` to mean that the script looks after all of its background commands.

## The fix

The shell notes each such command, and judges it when it is waited for, or at the script's end if it has ended. It forgets one whose status a tested `wait` gave, and one that the script kills while it runs. [M760](M760.md) is what remains.

## What it cost

Such scripts run in bash. A script that waits for a command that fails, and ignores the status, now fails the job; `wait $p || true` allows it.

## The test

`TestABackgroundFailureIsSeenThoughTheScriptKeepsProcessIDs` in `internal/kernel/confine`, seen to fail without the fix. It has sound scripts too.

## Attempts to break it

A tester who did not write the fix ran 91 shell scripts as mappers on a real node, before and after the fixes of M642 to M644. Failures were seen through `wait`, `wait -n`, a job's number and a loop. But `wait -n -p pid` no longer set its variable, which gave wrong rows (M841), and some sound scripts came to fail (M842, M843). So does a watchdog whose `kill` finds its process gone. A `coproc` (M845), and a command that dies of a signal in a script with the word `kill` (M848), still failed unseen.

## Since then

The code that read shell scripts is gone ([M1080](M1080.md)). [This list](../changed-tests/exit-statuses.md) says what became of its tests.
