# Tests that were changed with the fixes of owed loads

## `TestWhatBecomesOfAnAwaitedLoad`

Only its set-up changed. Its open load had no partitions, and the verdict did not list it, as a real one does. A load without partitions now means one that was forgone ([M42](../bugs/M42.md)),
so the open load has its day. Every case expects what it did, and there are four more.

## The stories of `internal/decide/await`

Their runner now judges by `Calendar.Nightly`, as the driver does ([M135](../bugs/M135.md)), and its table has two more columns. No story expects anything else than it did.

## The verdict of a reader who made neither change

Both stand. They were compared line by line with the tests at `82f0afa`.

- `TestWhatBecomesOfAnAwaitedLoad` is as strict as it was. No case has lost its expectation, and the verdict's list of open loads now comes from `openLoads`, as in the driver. The old set-up, an open load without partitions,
  is kept as a case that must not wait. Only `forgo` leaves a real load so, since a load without partition columns has the partition `""`. The test fails if the rule of [M139](../bugs/M139.md) is taken out.
- The runner of the stories follows the driver, and no expectation changed. It does not ask about a second date, which the driver does, so [M262](../bugs/M262.md) has a test of its own for that.
