# M2846: On a healthy cluster whose jobs replace their outputs, `braid doctor` exits with 1 and says that a node came or went

Kind: other promise
Status: fixed

## Who found it

The tester of the operator's tools found it on real processes at a81cffc7.

## How it showed

In a run of drains and power cuts under load, the documented wait before the next disk did not seem to end: for eight minutes, each of five samples said "a is still counting its files' copies, since a node came or went". It then showed with no fault at all. On three nodes that ran one named job about every second, 8 of 10 runs of `braid doctor --skip-jobs` exited with 1.
The control runs the same jobs under different names, so that no output is dropped. These runs set `braid policy --replaced 2s`; the default was not tried. The script asks up to 50 times, and showed it in every run.

## The promise

docs/maintenance.md tells operators to wait between two disks until `braid doctor --skip-jobs` finds nothing, and CHANGELOG.md offers that command to scripts that wait for the cluster's health. The finding is false, and its remedy, to ask again in a minute, does not help while jobs go on.

## The cause

By reading, `isCounting` in `internal/storage/keep/audit.go` takes any fall in an indexed output's stock for a possible loss. A dropped output's files go within a second, but the index is read again only in the next round, 3 s later, and that round drops further outputs. So the answer is true nearly all the time.

## The fix

`isCounting` passes over an output whose record shows that it is dead. A record that cannot be read, or is old, still counts as a possible loss.

## What it cost

One local read for each output that has been dropped since the last round.

## The test

`check/bugs/M2846_doctor_fails_while_outputs_are_dropped.py`. It asks 25 times where the tester's asked 50, to take under a minute.
