# M891: `echo` changes in a script for sh that reads `$!`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the fixes found it on real processes. A script with a pipeline or a background command runs in bash, as docs/programs.md says, and since [M643](M643.md) that includes one which reads `$!`. Bash's `echo` decodes `\x41` and `-e`, and dash's decodes `\101`.

## What was tried

Nothing was built. An `echo` of braid's own that copies the node's `sh` would mend it. M643 stays, since a failed worker that loses rows is more usual than these escapes, which POSIX leaves to each shell.

## The fix

A script runs unchanged ([M1080](M1080.md)). In `sh`, `echo` refuses the escapes on which shells disagree ([M1200](M1200.md)).

## The test

`check/bugs/M891_script_that_reads_a_process_id_changes_its_echo.py`, which fails at 571efa79, and `TestEchoInShRefusesWhatShellsReadDifferently` in `internal/kernel/confine`.
