# M625: Another machine's load of the same local path makes good a failed load

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it. Two machines of a site ran the same command, each on its own `/var/log/scans`. The first failed on a bad row. The second loaded its own file of that day, and jobs then finished without the first's rows.
A command was known only by hashes of its paths, so the second counted as a repeat of the first.

## The fix

A command also says where its paths lead (`load/place.go`), with three hashes: of the volumes, by the inode and the time of birth of their mount points; of the folders themselves, on this boot of the machine; and of the machine's name and id.
One command stands for another only if they have one of those in common. That goes for a success, a later failure, a late notice and failures that were joined. A new container has a new name, but the same volume.
Paths on a network file system have no hashes, and match any machine's, as before. The other ways to make a failure good, by the files' names or bytes, were left the same from anywhere; since [M630](M630.md), a name needs a second sign.

## What it cost

A true repeat that shares none of the three hashes looks like the bug. Unless the files' names or bytes made the failure good, jobs then waited for `braid forgo`, even if the repeat had brought every file.
[M800](M800.md) mends that for a container's scratch space, and for a volume that was missing. The rest, such as files that are fetched anew into another machine's disk or a new empty volume, is open as [M870](M870.md).
The clients' protocol gains `LoadCommand.places`, and the ledger's records an optional field. Failures and loaders of earlier releases have none, and match any.

## The test

`TestOnlyARepeatThatSeesTheSameDiskMakesGoodAFailure` in `internal/ledger`, and [the tester's case](../../check/bugs/M625_another_machines_load_makes_good_a_failure.py), which now also repeats the command under a new host name. Both were seen to fail without the fix. No real network file system was tried.

## Attempts to break it

Another tester ran these on real nodes, with mount and host name namespaces for containers. A new container's repeat released jobs if it mended the only new file.
It did not, though it brought every file, if the first run had lacked its volume, or if its scratch space also had a loaded day, or 41 new files and then one more. All three were released before the fix (M800).
The bug itself remained for two disks that were copied from one image (M802). By reading, it also remains where the machines give their files the same names.
