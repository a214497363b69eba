# D4: Lines that a command's child writes after the shell has returned are lost

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/programs.md says that commands run "as Hadoop Streaming does", and that "What commands write is taken as it is". The shell is the first process of its namespace, so its exit kills
every other process, and the exit status is 0. The mapper `tee >(sleep 0.3; sed s/w/x/)` gives 200 lines to any ordinary reader, and 100 to braid, which finishes the job.
A mapper that ends in `&` lost all its lines. The sleep only makes the race certain: `tee >(a) >(b)`, the usual way to emit two kinds of key, runs the same race in every task.

Cause: kernel/confine/child_linux.go:70 and 77. Fix: let the first process close its own standard output and stay until the pipe has no writer, or until it has no children.
`--hang-after` already bounds that wait. Failing a command that leaves a process behind would also do.

Evidence: 2 of 2 with D4_late_writer_is_killed.py.

## The fix

The first process of the namespace is now a small shell that runs the command's. It closes its own standard output, and stays until the node has read that pipe to its end.

## What it cost

One more process for each run of a command. A server that is left in the background with the standard output open now holds the task until `--hang-after`, and fails it.

## The test

`TestShellKeepsItsMeaningAroundPipelines` in `kernel/confine`, whose three cases of late lines failed without the fix.

## Attempts to break it

An independent reader compared commands in the background, behind `tee >(...)` and through a named pipe with plain bash. No late line was lost. What broke was the input of a pipeline in the background; see D3.
