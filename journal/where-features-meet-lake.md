# Where Iceberg and monitoring meet the other features

A model that wrote none of these features read their code, and then tried them on three sites of real processes, with pyiceberg as the catalog and the second reader.
That took about 40 minutes by the clock: about 7 to read, 15 to try and mend, and the rest in interruptions. The tables had a few rows, and no faults were injected.

## Found

All three are in `braid get iceberg://`. The first was seen by reading, and the others by trying.

- [M2100](bugs/M2100.md): a SQL table that had changed was taken as already written. A hash of its parts would have shown the change, but a compaction changes that too. So we use the last version that a statement made.
- [M2101](bugs/M2101.md): the markers in a `DELETE`'s output were committed as rows.
- [M2102](bugs/M2102.md): nested infinite dates and the time 24:00:00 were committed.

## Tried, and right

- **Tables that grow.** A first write after a `DELETE` leaves the deleted rows out. A truncated table gives no rows. An `INSERT`'s job gives its own rows.
- **Types.** `HUGEINT`s, also nested; `UBIGINT`, `ENUM`, `JSON`, `UUID`, `TIMESTAMP_S`, strings with NUL, arrays and maps; structs whose fields are reordered, missing or in another case. A tuple is refused.
- **Equality deletes.** Keys that were renamed, promoted, or dropped and added again; NULL keys; filters and bare counts; three jobs at once after a new delete; a row that braid appended after a delete of its key. A new delete makes an output stale.
- **Grants.** After a `REVOKE`, the forecast (also of a job that is held through another), the doctor, `status`, `jobs --stale`, `tables` and `information_schema` show no partition, SQL, error, stage or size. `get` to Iceberg is refused.
  Such a user does see that an output is stale, and the table's name.
- **Residency.** Outside the region, neither the history nor the doctor quotes a failed job's row, and `get` to Iceberg is refused.

## Wrong guesses

One query seemed to hang after an equality delete. Our script had committed through a stale handle, and after pyiceberg's retry the snapshot named a manifest that was gone. Braid waited and named that file, as it should.

A retry looked as if it could write a job twice. But a finished job cannot be retried, and a retry keeps the time of submission. We only read that code.

## Not tried

No real compaction ran between two writes; we only read that it leaves the version alone. We did not check that the three jobs shared their maps.
A column named `a.b` beside a struct `a` with a field `b` is refused by the test's catalog, and not by braid.
