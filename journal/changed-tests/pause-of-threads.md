# The test of pausing every thread took another process for its command

`TestOnePauseStopsEveryThreadOfACommandAndAllGoOnAfterIt` failed twice in the full suite, with "still waiting until all are stopped".

**A wrong guess** was a real race: that a pause straight after a resume is lost under ptrace. In 4,000 such pauses under the race detector, none was lost.

**The cause.** The test waited until the task's last descendant had eight sleeping threads, and took that for perl. Until the command is
started, the last descendant is the task's own process, which is a Go program. With `GOMAXPROCS=32` and eight copies of a probe on three cores,
480 starts gave 34 readings in which that process had exactly eight threads, all asleep. The test then stopped it before the command was born.
`proctree.Stop` passes over an unborn command on purpose, and the pool stops it at its next weighing. The test calls `Stop` once, by itself.

**The change.** The threads count only once the process is perl. The limits, the workload and the single pause are the same. It is stricter,
since a round can no longer pass on the wrong process.

## Review

An independent reader (a model) read the change. It is stricter. Both waits want exactly eight letters, so the empty text that any other process gives satisfies neither.
