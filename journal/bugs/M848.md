# M848: The word `kill` excuses a background command that dies of a signal

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M643](M643.md) found it. In a script that reads `$!` and has `kill` anywhere in its text, a background command that ends with 129, 130, 137 or 143 is taken to have been killed by the script, though the signal may have come from elsewhere.

## What was tried at first

The shell knows what its own `kill` has hit, but not what a watchdog in a subshell, `pkill` or `xargs kill` has. To excuse only the first would fail those sound scripts. That was weighed, and nothing was built.

## The fix

The node watches processes and reads no script. [M1080](M1080.md) has the account.

## The test

Its shapes, which failed without the fix, are in `TestAKilledProcessFailsTheCommandThoughTheScriptHasAKill` in `internal/kernel/confine`.
