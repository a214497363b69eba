# A changed test of late sites

`cmd/braid/testdata/late.txtar`, under "Seals only add to the waiting", shows that a table with seals still awaits a date that no seal is asked for. Its filter was `day::VARCHAR = '2024-01-22'`.
Since [M342](../bugs/M342.md) that filter names its partition, so the job waits for the same site and day, but with the words "has not sealed". That query now expects those words.
The old expectation, "has not loaded", is kept for a second query, `day > '2024-01-21'`, which names no partition.

## Verdict of someone who changed none of them

It is as strict. The old query must still wait for the same site and day, and the new one keeps the check that a date is awaited without a seal being asked for.
