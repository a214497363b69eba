# M1381: One archived object stops a whole table, and `attach` says nothing

Kind: crash or hang
Status: fixed

InvalidObjectState was taken for a passing fault of the listing. `braid attach` now refuses the object by name, and a job's listing holds only its partition.
[The journal entry](../store-faults.md) has the design.

`TestAttachNamesAnArchivedObjectAtOnce` and `TestAnArchivedObjectHoldsOnlyTheJobsThatMayReadIt` in `run/attach` test it, and `decide/intact/unread_test.go` has the rule's cases.
