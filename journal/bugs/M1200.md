# M1200: A script for `sh` that counts on bash finishes with other rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The independent tester of [exit statuses](../exit-statuses.md) ran 44 scripts on real nodes of 571efa79 and of that change. Eight finished under both, with different rows.
The docs of 571efa79 say that a script with a pipeline runs in bash, and the change ran it in the node's `sh`, which was dash.
There `a | b &` read nothing, `[[ ... ]]` and `[ a == b ]` were false, `echo -e` wrote `-e`, and `n+=x` did nothing. None of these ends a process badly.
Dash also starts no process for a command that it cannot find, so `missing > f; cat f` finished with no rows.

## What was tried

- To fail a command whose input nobody read would catch four of the eight, and would refuse generators. It was not built.
- To choose bash for a script that has `|` or `&` in it is a guess from the text again. It was not built.
- Bash outside its POSIX mode was built first. After `$((s + 1.5))` it leaves the loop, writes the partial sum and ends with 0, where dash fails.

## The fix

Inside the box, `sh` and `dash` are bash in POSIX mode, on every node. Its `echo` fails the job on the escapes that bash and dash read differently, since either reading would change some script's rows.

## What it cost

Each `sh` takes about 2 ms longer to start. Under `sh -c`, `$0` is `/bin/bash`. A script that echoes such an escape needs `printf`. Bash starts a subshell for `$(grep x f 2> /dev/null)`, so that needs `|| true`.

A script with no pipeline ran in the node's `sh` at 571efa79, and now runs in bash. If it counts on something that is dash's own, it gives what it would have given on a node whose `sh` is bash.
Those that we know of are `${#x}`, which counts bytes in dash and characters in bash, a word in `$((...))`, which dash refuses and bash takes for 0, and variables with names that bash reserves, such as `UID`.
They were found by reading, and nothing detects them.

## The test

[The reproduction](../../check/bugs/M1200_script_for_sh_that_counts_on_bash.py) went wrong in 7 of 7 cases without the fix.
`TestShIsBashOnEveryNode` and `TestEchoInShRefusesWhatShellsReadDifferently` in `internal/kernel/confine` have more.
