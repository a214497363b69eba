# M2557: The doctor's remedy for a full disk drops rows for good and frees nothing, if there has been a backup in the last 8 days

Kind: other promise
Status: fixed

## Who found it

The tester of the operator's tools, at 66e960da.

## How it showed

A node's disk was full after a backup. The doctor advised: "add disk or nodes; keep outputs for less long with `braid policy`; or `braid drop --table TABLE --partition OLD --site SITE`".
The drop succeeded, no room came free, and the doctor gave the same failure with the same advice. An operator who follows it drops ever more partitions. A new backup ended the failure within seconds.

It showed in every run. docs/backup.md explains the hold, but the doctor does not point to it.

## The promise

Promise 42, and the rule in check/promises.md that a wait or a refusal names a remedy that works. [X8](X8.md) was of the same kind.

## The cause

The advice in `checkDisks` (serve/survey/findings.go) is a constant that takes no account of holds. By reading, it is as futile for a day after a restore, and while the second of two sites is down.

## The proposed fix

While a backup holds files, advise a new backup first, since that may free enough with no drop, and say that one must follow any drop. During the day after a restore, say that drops free nothing, and until when.

## The fix

The doctor's advice for a full disk ends with a new backup.

## What it cost

Nothing.

## The test

`check/bugs/M2557_doctors_remedy_for_a_full_disk_frees_nothing_after_a_backup.py`, which shows the bug without the fix.
