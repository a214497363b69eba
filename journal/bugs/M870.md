# M870: A repeat in a new container leaves jobs held if it looks like another machine's load

Kind: broken promise
Status: fixed

## How it showed, and its cause

The engineer who fixed [M800](M800.md) found it, as what that fix leaves. A loader fetched its folder into a new volume on the machine's disk each time, as a pod's `emptyDir` is. Its repeat brought every file, and the day stayed owed. Such a volume shares no place or likeness with the last one.
By reading, the same holds for a container that lacked its volume and is repeated on another machine, or that lacked only some of its paths. On scratch space, or in a folder that was made anew, it holds if the command has `--append`, if the repeat lacks one of the failed command's names, if that was killed while it searched, and if its failure was reported after the repeat or joined with others.
No answer is wrong. `braid forgo` releases the jobs.

## What was tried

M800 recognizes the repeats that leave a sign. These look the same as another machine that loads its own disk, and to accept them brings back [M625](M625.md), which is a wrong answer. A fix needs the operator to name each loader, which would be a new option.

## The test

[The reproduction](../../check/bugs/M870_repeat_on_a_new_empty_volume_does_not_release_jobs.py) was expected to fail.

## How it was closed

[A failed load is a debt of named files](../debts.md). With `$BRAID_LOADER` set, a repeat in any container pays it, and so does any load of the very same files. Without the name, other bytes at the path look just like M871, so jobs wait by rule, and the load names the remedy. The reproduction asserts both, and runs that remedy.
