# G11: A program can hold any amount of memory without being seen

Kind: security
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/programs.md says that a command that "takes too much memory fails the job", and security.md excepts only pipes and sockets.
A mapper that writes to shared anonymous memory, and calls `madvise(MADV_DONTNEED)` on each page, keeps the pages while they leave its resident size. `RLIMIT_DATA` does not count them either.
One held 1,200 MiB under a limit of 256 MiB, and its job finished. So an analyst can run the machine out of memory, on every node at once. It takes intent, and `programs: true`.
The cause is `kernel/proctree/proctree.go:75`. Count the whole size of shared anonymous mappings from `/proc/PID/maps`, refuse `MAP_SHARED | MAP_ANONYMOUS` in the filter, or use a cgroup.
Reproduced 3 of 3 times with G11_program_hides_its_memory.py.

## The fix

Such memory cannot be weighed from outside, since it stays whole when all but one page is unmapped. So the filter refuses a mapping that is shared and anonymous, and the command's `/dev/zero`, which gives the same, is a device that cannot be mapped. The patrol now also counts page tables, and the memory of a process whose first thread has ended.

## What it cost

A program that needs shared memory must map a file in `/dev/shm`, as Python's `multiprocessing` does. Writing to `/dev/zero` fails.

## The test

`TestCommandCannotHideItsMemory` in `kernel/confine`, whose anonymous cases were seen to fail without the fix.

## Attempts to break it

An independent reader gave the command the real `/dev/zero` again, and saw that case of the test fail.
