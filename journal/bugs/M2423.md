# M2423: A refused removal says to run `braid forgo` "at refused", and not at the site

Kind: other promise
Status: fixed

## Who found it

The tester who tried to break the fix of X4 found it. That fix brought it in.

## How it showed

A drained site owes a file. Every time, `braid remove lagos` says "load them at another site, and then run `braid forgo t` at refused".
The command acts only at the site where it is run. At the other site it does not end the refusal, and would give up that site's own failed loads.

## The promise

A refusal names a remedy that works (docs/known-issues.md).

## The cause

The format in `checkOwesNothing` (`internal/ledger/leave_debts.go`) has `%[1]s`, and its first argument is `ErrInvalid`.

## The proposed fix

Write `%[2]s`.

## The fix

The message names the site.

## What it cost

Nothing.

## The test

`check/bugs/M2423_refused_removal_does_not_say_where_to_forgo.py`, which shows the bug without the fix.
