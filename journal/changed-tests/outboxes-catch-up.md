# A fixture that changed with the fix of M3261

`start` (storage/outbox/outbox_test.go) builds a site of four nodes whose outboxes do not run. Since [M3261](../bugs/M3261.md), a running outbox first catches up with its site, and until then counts as one with a new disk.
The fixture now takes that step, as every real node does. No test's faults, assertions or limits have changed.

Checked by the tester of the last fixes, who did not write the change. The three added lines only bring the fixture's nodes to the state of a running node, and no assertion has changed, so the old tests are as strict as before.
The step cannot fail by chance: it runs once every node knows the others, while none keeps a notice, and it repeats until it has succeeded. Nodes that have not caught up are covered by the new tests in `catchup_test.go`. The package passed in my one run, on busy cores.
