# M800: A successful repeat in a new container leaves jobs held

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M625](M625.md) found it; that fix had caused it. A loader ran in a new container each time. Its repeat brought every file, yet jobs waited for `braid forgo`, if the first run had lacked its volume, or if the files were fetched into scratch space together with a loaded day, or as 41 new files and then 42.
A repeat had to share a volume, a folder or a machine with the failed command. But those were the first container's own, which no later command can see.

## The fix

A command whose paths are all missing from scratch space (overlay or tmpfs) is made good by a repeat in any container on that machine, as its boot id shows.
A command also has a `Likeness`, which is the same for all scratch space. A repeat with the same likeness counts if it has found the names of the failure's files, of which the lowest 32 hashes are kept (`Landmarks`). They show only that it sees the same folder; the other rules for a repeat still apply.
A command with `--append` has no likeness. Without that flag, two machines cannot load different files from one path as a routine, since the second is refused.

## What it cost

Two loaders that look the same in these ways are taken for one, which is open as [M871](M871.md). Repeats that still look like another machine's load are open as [M870](M870.md).
The clients' protocol gains `LoadCommand.likeness`, and a failure's record up to 33 optional hashes. The disk format is still 4.

## The test

`TestARepeatOnNewScratchSpaceMustFindTheFailedLoadsNames` in `internal/ledger`, whose two true repeats were seen to fail without the rule. [The tester's three cases](../../check/bugs/M800_repeat_in_a_new_container_does_not_release_jobs.py) now pass. They use tmpfs; no real container runtime or overlay was tried.

## Attempts to break it

Another tester ran pairs of loaders with their own host names and tmpfs. The day stayed owed if the second had another file name, only some of the names, a path of its own, `--append`, or a link that led elsewhere.
It did not if a file of the same name lay in another folder below the same path ([M913](M913.md)). No real container runtime was tried.
