# M848: The word `kill` excuses a background command that dies of a signal

Kind: wrong answer
Status: open

## How it showed, and its cause

A tester who attacked the fix of [M643](M643.md) found it. In a script that reads `$!` and has `kill` anywhere in its text, a background command that ends with 129, 130, 137 or 143 is taken to have been killed by the script, though the signal may have come from elsewhere.

## The fix

There is none yet. The shell knows what its own `kill` has hit, but not what a watchdog in a subshell, `pkill` or `xargs kill` has. To excuse only the first would fail those sound scripts. That was weighed, and nothing was built.

## What it cost

Nothing.

## The test

`TestBugM848` in `check/bugs/testdata/internal/kernel/confine`, which is expected to fail.
