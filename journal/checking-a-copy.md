# Check the copy that was read, not the file of that name

**Problem.** [The independent check](independent-check.md) got a wrong answer: in a finished rollup, one byte of one value was inverted. A node's
files had been corrupted while it worked. It took about 1,500 faults to hit, and neither the simulator nor chaos had.

**The wrong guess.** Tasks verified their inputs *after* reading them, and the comment said that this left no moment at which a file could go
bad unseen. But they verified by hash. On a node with two slots, one task read a bad copy; the other found it bad, dropped it and fetched a
good one; and the first task's check then passed on the replacement. Its output got a fresh, valid hash. The simulator's tasks read and
verify in one instant, so it could not see this.

**Options.** Verifying before as well as after only narrows the gap. Giving each task its own copy costs a write of every split. Chosen
(`818dd13`): a task *borrows* a file, and its check fails unless the store still has that very copy.

**Evidence.** A unit test plays the sequence. The check's own reproducer, on the same six seeds, gave 2 wrong answers in 1,068 corruptions
before and none after. That agrees with the cause but could be luck, about one time in eight.

**Left.** A task's output is hashed just after it is written, and an attached file just before it is read. A disk that spoils one in
that moment goes unseen.
