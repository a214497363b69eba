# M892: A late watchdog, or a tested loop of waits, fails the job

Kind: broken promise
Status: no bug

## How it showed, and its cause

A tester of the fixes found it on real processes. It came with [M643](M643.md). `for q in $p; do wait $q; done; if [ $? != 0 ]` fails the job, and so does a watchdog that finds its process gone, unless its last command is a plain `kill`.
The engineer who fixed [M842](M842.md) names the same for `wait $a $b || :` when the first fails, for `local x=$(f) || :`, and for a call at the end of a loop in a tested function. A helper that is ended by `kill -USR1` fails it too, and the tester of [M843](M843.md) found the same for SIGALRM from `command kill` or `env kill`.

## What was tried

[M842](M842.md) and [M843](M843.md) mend the more usual forms. In these some command has failed, and braid cannot see that the script means it, so the job fails with that status. That is a smaller harm than the lost rows of M643, whose fix stays. No fix was tried for those signals.

## Why it is no bug

Braid no longer guesses which failures a script means ([M1080](M1080.md)). Each of these jobs fails by the rule of docs/programs.md, with a message that names `unchecked`, and finishes under that.

## The test

`check/bugs/M892_late_watchdog_or_tested_loop_of_waits_fails.py` asserts both for seven scripts. At 571efa79 there was no such remedy.
