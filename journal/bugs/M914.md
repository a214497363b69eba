# M914: A new container's repeat from the top of a lasting volume leaves jobs held

Kind: broken promise
Status: no bug

## How it showed, and its cause

A tester who attacked the fix of [M802](M802.md) found it; that fix caused it, and c0ecb245 released the day. A container's `braid load --append` of a day's folder on a lasting volume failed.
A new container mended the file and loaded the whole volume, and the day stayed owed. So it did without `--append`, if the mended file had a new name.
The failure knows its volume together with that folder (`useOf` in `load/place.go`), and the repeat by the volume alone. A container that makes the volume's top folder anew fares the same, as M802 says.

## What was tried

No fix was tried, since it was found after the round's last fixes. M802's fix stays, since that was a wrong answer. A success could also claim the top folders that it has searched.

## The test

[The reproduction](../../check/bugs/M914_repeat_from_the_top_of_a_volume_does_not_release_jobs.py) was expected to fail.

## How it was closed

[A failed load is a debt of named files](../debts.md). A file that is mended under `--append` leaves the same records as the next night's file at that path ([M1001](M1001.md)), so no rule serves both, and this one waits. The reproduction asserts the wait, also for its control, and runs the `braid forgo` that the load names. Without `--append`, a repeat from the top of the volume under the same name pays.
