# M802: Another machine's load makes good a failed load if their disks were copied from one image

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M625](M625.md) found it. Two machines had data disks from one empty image. The first's load of its own logs failed, the second's succeeded, and a job finished without the first's rows.
A volume was known by the inode and the time of birth of its root, which a copy keeps.

## The fix

A volume's hash also has the identity of its highest folder on the way to the path (`useOf` in `load/place.go`), which differs if that was made after the copy. A success also claims the plain hash, for a command that failed before the folder was there.
The plain hash is the command's likeness too ([M800](M800.md)), so a new container that has made the folder anew is a repeat if it finds the same names.

## What it cost

Such a container is no longer a repeat if it leaves out a file or has `--append` ([M870](M870.md)). Copies whose image already had that folder, or which have none, still look the same ([M871](M871.md)). A command may have 9 places.
A failure that the previous release recorded has no places, and matches any.

## The test

[The tester's case](../../check/bugs/M802_cloned_disk_makes_good_another_machines_failure.py), which was seen to fail without the fix. It now also repeats the load in a new container that makes the folder anew. It needs two mounted disks, so there is no Go test.

## Attempts to break it

Another tester ran pairs of loaders with their own host names on ext4 disks. A second disk released nothing. A repeat on the same disk released the day, also from the folder above, and where the folder had been missing.
A repeat from the volume's top with `--append` or a renamed file did not, though it did at c0ecb245 ([M914](M914.md)).
