# A client that awaits a pin, a retried insert, and a simulated node that is dead for good

All were found in [the last recorded check](../last-recorded-check.md). No limit or seed has changed.

**`await_pin` in `check/clients.py`** now calls `settle_late_searches`, as `wait` does. Before, a client that awaited a pin never applied that documented remedy, and so stalled where any other client would have gone on.
[Its conditions](debts.md) are the same: a broken try, a fault, and no repeat that could have known of the debt. So seed 18014, which had no fault at the time, would still fail.

**`writes_fail_only_in_a_race`** let no insert fail, though docs/sql.md says that a retry fails if a later `UPDATE` may pass its partition.
It now allows just that: the insert was retried, and an update of its book that may have been submitted later is known to have taken effect. `test_writes.py` has that case, and four near ones that must still fail.

**`swapDisk` in `internal/sim`** leaves the disk of a node that is dead for good empty. In seed 15180000045 the end of a rewind gave such a node its old disk back.
The simulator counted that copy, and so wiped the last one that could be read, in a world that is meant to lose no split. The job's failure was right. That seed is now a test, which failed before.

Not yet checked.
