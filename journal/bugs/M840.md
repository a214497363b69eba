# M840: `flock` with a variable for its file takes its program's `-c`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M644](M644.md) found it. `flock "$L" gzip -c in` finished with the text of one of braid's own scripts among the rows. Braid took the first word that looked like a program for the lock's file, so after a variable it took `gzip` for the file and `-c` for flock's option.

## The fix

The file is the first word after flock's options, whatever it looks like, and `-c` is flock's only directly after it. A constant script with nothing to judge is left alone, and one that is judged runs in the shell that the command sets in `SHELL`.

## What it cost

Nothing.

## The test

`TestFlockLeavesItsProgramsOptionsAlone` in `internal/kernel/confine`, seen to fail without the fix.

## Attempts to break it

A second tester ran 169 command lines and scripts as jobs on a real node, at 9937895b and at c0ecb245, and compared the results. The nine that use `flock`, with its options, variables, a descriptor or `SHELL`, gave the same rows.

## Since then

The code that read shell scripts is gone ([M1080](M1080.md)). [This list](../changed-tests/exit-statuses.md) says what became of its tests.
