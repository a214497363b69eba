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
