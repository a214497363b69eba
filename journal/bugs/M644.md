# M644: A pipeline fails unseen in a shell behind a launcher

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it. `/usr/bin/env sh -c "crash | sort"` finished with rows missing, as did the same after `/usr/bin/timeout`, `flock` and `ionice`. Braid compared the whole first word with a short list of launchers.

## The fix

A launcher is known by its base name, the list is longer, and `flock FILE -c` counts as a shell. After any other program or function, except those such as `echo` and `grep`, a constant `sh -c SCRIPT` is judged too. A script that such a program puts together is that program's to check, as the manual says of `os.system`. The text of a `trap` is not judged, since sound scripts clean up there with pipelines that fail, such as `jobs -p | xargs kill`. That, and a `sh -c` with variables behind an unknown launcher, are open as part of [M847](M847.md).

## What it cost

A program that takes the words `sh -c 'a | b'` as data gets the judged text.

## The test

`TestAShellBehindALauncherIsJudged` in `internal/kernel/confine`, seen to fail without the fix.

## Attempts to break it

A tester who did not write the fix ran 91 shell scripts as mappers on a real node, before and after the fixes of M642 to M644. Failures were seen behind `flock`, `/usr/bin/env` and a function. But in `flock "$LOCK" gzip -c FILE` the program's `-c` was taken for flock's, which gave wrong rows (M840), and `flock "$LOCK" -c` was not judged (M847). Such a shell's `$0` is now `/bin/bash`.

## Since then

The code that read shell scripts is gone ([M1080](M1080.md)). [This list](../changed-tests/exit-statuses.md) says what became of its tests.
