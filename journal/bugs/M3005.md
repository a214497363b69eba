# M3005: `echo -n -e '\x41'` in a program's command line fails the job, though it has `-e`

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to budgets and clients.

## How it showed

A mapper with `echo -n -e "$l\x41\n"` fails with "shells disagree on what echo makes of ...". With `-ne` it works. It showed in every run. This is a regression, and a81cffc7 runs both.

## The promise

Only an `echo` without `-e` fails on such escapes (docs/programs.md).

## The cause

`carefulEcho` (kernel/confine/sh_linux.go) looks only at the first argument. Since the fix of [M2823](M2823.md), the command line uses it too.

## The fix

`echo` passes over any `-n` before it looks for `-e`.

## What it cost

Nothing.

## The test

`check/bugs/M3005_echo_with_e_as_its_second_option_fails_the_job.py` plays it on real processes.
