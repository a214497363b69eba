# M642: A pipeline's last command fails unseen at the end of a function or script

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it. With `./step.sh > out; cat out`, where the script was `sort | awk ...` and awk exited with 3, the job finished with one of four rows. The same went for a function, `$(f)`, `bash -c` and `eval`. Braid left the status of a last statement to the caller, and judged no caller that was not itself a pipeline.

## The fix

Each call of a function, a script, a shell or `eval` now says in a variable whether its status is tested. A call that is itself a last statement passes on what it was told. The pipeline at the end is judged by that. A function that a `trap` names is taken as tested, as before.

## What it cost

In a job that has a pipeline, a script that only calls other scripts ran in bash too, until [M844](M844.md). Programs may see the variable `braid_caller`. If an untested function or script starts a program in another language, which runs a script and tests it, a failed pipeline at that script's end now fails the job.

## The test

`TestAPipelineThatEndsAFunctionOrScriptFailsUnlessItsCallerTestsIt` in `internal/kernel/confine`, seen to fail without the fix. It runs seventeen kinds of call, untested and tested.

## Attempts to break it

A tester who did not write the fix ran 91 shell scripts as mappers on a real node, before and after the fixes of M642 to M644. Untested calls now failed the job in most forms. But sound scripts that test a call came to fail, as when a comment stands before `$?` or the call ends an `if` or a `case` in a function (M842), and `echo` changed in a script for sh that only calls another (M844). A failure was still unseen behind `flock`, `env -i`, `find -exec` and `(exec ...)`, and in a function whose name a trap has as a word (M847).

## Since then

The code that read shell scripts is gone ([M1080](M1080.md)). [This list](../changed-tests/exit-statuses.md) says what became of its tests.
