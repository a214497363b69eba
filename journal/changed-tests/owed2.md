# Tests that changed when owed loads were attacked

- `TestAnAttachedPartitionThatVanishesHoldsTheJobsThatNeedIt` (`internal/run/attach`) expected a job on the whole table to finish, with a warning, after the oldest day had vanished. Issue 27 says that
  such rows are missing, and that a warning is not a delay. It now demands that this job waits, that one which rules the day out does not, and the same count once `braid attach` has been repeated.
- `TestAFileThatChangesUnderAJobNeverMixesItsAnswer` (`internal/run/attach`) removed the oldest day's only file, and expected the next job to run without it. It now repeats `braid attach` first, and demands the same failures.

An independent reader compared these with the commits. The first is stricter, since a wait has taken the place of a warning. The second gains one step of set-up and keeps every demand;
that a job waits without that step is what the first shows.
