# H7: `drain` and `remove` of a stopped node give up a file's last copy without `--force`

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

`braid drain --help`: it "waits until it could be removed without losing a copy". An operator joins a new machine to a one-node site, shuts the old one down before the copying has ended, and runs
`braid drain d/1 && braid remove d/1`. Both succeed, though `braid doctor` is saying "no live node has 1 split". The name is locked out for good, so starting the machine again does not help, and jobs fail with "every copy is gone".
The same holds whenever the stopped node has the last copy, as after two disks of three were replaced.
Cause: membership/obstacles.go:81 assumes that "no file was on it alone", and counts only files of which some live node has a copy (`view.Short`).
Fix: for a node that is down, also demand that the site misses no split, list or part that the ledger names, as the doctor's `copies` check does.
Evidence: reproduced with H7_drain_of_a_stopped_node.py. C5 is the same bug, reached another way.

## The fix

See [C5](C5.md).

## What it cost

See C5.

## The test

See C5.

## Attempts to break it

An independent reader put a load's only copy on a node that stood aside for its disk, and in another case on one whose drain had been undone and which was then killed. Each time `drain` did not end, and `remove` was refused and named the table.
When the first node was well, both succeeded. All rows were there in both cases. [C5](C5.md) has other attempts.
