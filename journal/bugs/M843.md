# M843: Sound scripts that read `$!` fail

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M643](M643.md) found it. The check that braid put before `exit` overwrote the status in `exit ${PIPESTATUS[0]}`. A helper that was stopped by `kill %1`, and then exited with 1, was not known to have been killed. A watchdog whose `kill` came too late failed the job too.

## The fix

Such an `exit` has its arguments expanded before the check. `kill` knows a job's number and a process group. A background command that ends in `kill` may give 1.

## What it cost

Nothing. `wait $a $b || :` still fails the job if the first fails, since `wait` gives only the last status.

## The test

`TestASoundScriptThatKeepsProcessIDsFinishes` in `internal/kernel/confine`, seen to fail without the fix.

## Attempts to break it

A second tester ran 169 command lines and scripts as jobs on a real node, at 9937895b and at c0ecb245, and compared the results. Kills by id, job number and group, and `exit` with `PIPESTATUS`, held. A late watchdog still fails the job unless its last command is a literal `kill` (M892). So does a helper that dies of `kill -USR1`, or of SIGALRM from `command kill` or `env kill` (also [M892](M892.md)).

## Since then

The code that read shell scripts is gone ([M1080](M1080.md)). [This list](../changed-tests/exit-statuses.md) says what became of its tests.
