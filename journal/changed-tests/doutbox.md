# A fixture that changed with the fix of M3261

`start` (storage/outbox/outbox_test.go) builds a site of four nodes whose outboxes do not run. Since [M3261](../bugs/M3261.md), a running outbox first catches up with its site, and until then counts as one with a new disk.
The fixture now takes that step, as every real node does. No test's faults, assertions or limits have changed.

Not yet checked.
