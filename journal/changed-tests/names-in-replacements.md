# A test changed when a name came to count in tables without partitions

It follows from [M2402](../bugs/M2402.md).

| Test | Old | New |
|---|---|---|
| "a snapshot under a new name" in `TestAReplacementTakesOutOnlyWhatItMatchesOneToOne`, in `internal/ledger` | `n2/s` and `n2/y` replaced `n1/s` and `n1/x`, although the manual asks that all names be new. That offer may be a correction of `s` with the next night's file, and loses `x` | That offer is refused, as "one old name in a new folder", and passes with `DropUnmatched`. The snapshot has two new names, and still passes |

A second reader (a model) read the change, and found it as strict. The old offer is still played, and its refusal keeps the old rows. It ran the test, which passes.
