# Tests that were changed with the fixes of owed loads

## `TestWhatBecomesOfAnAwaitedLoad`

Only its set-up changed. Its open load had no partitions, and the verdict did not list it, as a real one does. A load without partitions now means one that was forgone ([M42](../bugs/M42.md)),
so the open load has its day. Every case expects what it did, and there are four more.

## The stories of `internal/await`

Their runner now judges by `Calendar.Nightly`, as the driver does ([M135](../bugs/M135.md)), and its table has two more columns. No story expects anything else than it did.
