# M3011: After `set -o posix`, which the manual advises, `echo` in a program's command line puts `-e ` before every row

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to budgets and clients.

## How it showed

The mapper `set -o posix; while read -r l; do echo "$l"; done` turns `apple` into `-e apple`, and the job finishes without a warning.
Also, `shopt -u xpg_echo` no longer stops `echo` from reading backslashes, so `a\tb` is split at a tab. It showed in every run. This is a regression, and a81cffc7 keeps the rows in both cases.

## The promise

A command line runs in bash, and needs `set -o posix` to fail on errors in arithmetic (docs/programs.md).

## The cause

Since the fix of [M2823](M2823.md), the command line has the function `carefulEcho` (kernel/confine/sh_linux.go), which calls `builtin echo -e`. That shell has `xpg_echo` on, and with POSIX mode too, bash's `echo` takes no options.

## The fix

The command line's function passes its arguments on unchanged, and refuses escapes only while `xpg_echo` is on.

## What it cost

Nothing.

## The test

`TestEchoInTheCommandLineRefusesWhatShellsReadDifferently`. `check/bugs/M3011_echo_puts_an_option_before_each_row_in_posix_mode.py` plays it on real processes.
