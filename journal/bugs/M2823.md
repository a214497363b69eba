# M2823: `echo` in a program's command line changes `\x41` and `\u00e9` in the rows, where the manual says that it fails the job

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

The mapper `while read -r l; do echo "$l"; done` turns the row `a\x41` into `aA`, and the JSON escape `\u0022` into a bare quote. The job finishes. Under `sh -c`, the same loop fails the job, as documented. Dash leaves both rows as they are, and so does plain bash. It showed in every run.

## The promise

docs/programs.md says, straight after describing the command line's shell: "Without `-e`, `echo` fails the job on `\x41`, `\u0041`, `\101` and `\E`, because shells disagree on those." A program has the same guarantees as a SQL job.

## The cause

The keeper (kernel/confine/child_linux.go) runs the command line in `bash -O xpg_echo`, without the `echo` function of `sh.rc`. The fix of [M1200](M1200.md) reached only `sh` and `dash`.

## The fix

The command line gets the same `echo` as `sh`. There `-E` also says what is meant.

## What it cost

A command line that echoes such an escape needs `printf` or `-e`, and each `echo` is a call of a shell function.

## The test

`TestEchoInTheCommandLineRefusesWhatShellsReadDifferently`. `check/bugs/M2823_echo_in_the_command_line_changes_escapes.py` plays it on real processes.
