# G11: A program can hold any amount of memory without being seen

Kind: security
Status: open

## How it showed, and its cause

As reported at 99beb76.

docs/programs.md says that a command that "takes too much memory fails the job", and security.md excepts only pipes and sockets.
A mapper that writes to shared anonymous memory, and calls `madvise(MADV_DONTNEED)` on each page, keeps the pages while they leave its resident size. `RLIMIT_DATA` does not count them either.
One held 1,200 MiB under a limit of 256 MiB, and its job finished. So an analyst can run the machine out of memory, on every node at once. It takes intent, and `programs: true`.
The cause is `kernel/proctree/proctree.go:75`. Count the whole size of shared anonymous mappings from `/proc/PID/maps`, refuse `MAP_SHARED | MAP_ANONYMOUS` in the filter, or use a cgroup.
Reproduced 3 of 3 times with G11_program_hides_its_memory.py.
