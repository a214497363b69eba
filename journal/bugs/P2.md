# P2: A night that is refused for an old request id leaves last night's rows under its name

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who checked a record of clients' requests against the promises found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use. Breaks 13: a refused submission counts as a failed job "whatever the reason". With ids that come round, such as `night-$(date +%a)`, the third night has the first's id and a new parameter.
It is refused, but `get NAME` and `FROM NAME` give the second night's rows, with exit code 0 and no warning; and so every night after. Unlike M403, nothing warns. Repeated: 3 of 3 times, and once in the record.
Cause: `recordRefusal` (internal/service/submit.go) takes any id of an older job of the name for `oldNight`, even with other parameters. journal/late-sites.md chose that for edited SQL; the manual and the known issues do not say so.
Fix: pass over only a repeat with the same parameters, or record the refusal as a warning on the name's output.

## The fix

A refusal is passed over only if it is known to be for the old night (`isSameNight` in `service/submit.go`). It must have the same parameters with a date among them, or else ask for the very same work.

## What it cost

Running an old night again with edited SQL, and with no date among its parameters, takes the later night's output off its name. Braid cannot tell that from a new night whose date is written in the SQL. `get --last-finished` still gives the output.

## The test

`TestScripts/names`. The script of P2 in `check/bugs`, which shows the bug without the fix.
