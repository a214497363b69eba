# M760: A background command that outlives a script with `$!` fails unseen

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M643](M643.md) found it. `(sleep 1; crash) & p=$!`, with no `wait`, finishes though the command fails. In a script that reads `$!`, only the script's own shell can learn a background command's status, and it has gone by then. For the same reason a command that is never waited for is not judged if that shell ends by `exec`, or is a subshell, a `sh -c` or a script that the job has written, and ends without `exit`.

## What was tried at first

M643 judges at a script's end whatever has ended by then. A trap for the exit was built, and would cover every kind of shell, but with it `sleep 1000 & kill $!` hung now and then, since bash lost the signal. Two other ways to close the rest were weighed, and neither was built. A watching shell around the command would take the signals that are meant for it. To wait at the exit would hang a script that starts a helper and leaves it for another script to stop.

## The fix

The node watches processes and reads no script. [M1080](M1080.md) has the account.

## The test

Its shapes, which failed without the fix, are in `TestAProcessThatFailsAfterItsScriptAndItsOutputHaveEndedFailsTheCommand` in `internal/kernel/confine`.
