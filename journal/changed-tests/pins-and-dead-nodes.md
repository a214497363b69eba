# A client that awaits a pin, a retried insert, and a simulated node that is dead for good

All were found in [the last recorded check](../last-recorded-check.md). No limit or seed has changed.

**`await_pin` in `check/clients.py`** now calls `settle_late_searches`, as `wait` does. Before, a client that awaited a pin never applied that documented remedy, and so stalled where any other client would have gone on.
[Its conditions](debts.md) are the same: a broken try, a fault, and no repeat that could have known of the debt. So seed 18014, which had no fault at the time, would still fail.

**`writes_fail_only_in_a_race`** let no insert fail, though docs/sql.md says that a retry fails if a later `UPDATE` may pass its partition.
It now allows just that: the insert was retried, and an update of its book that may have been submitted later is known to have taken effect. `test_writes.py` has that case, and four near ones that must still fail.

**`swapDisk` in `internal/sim`** leaves the disk of a node that is dead for good empty. In seed 15180000045 the end of a rewind gave such a node its old disk back.
The simulator counted that copy, and so wiped the last one that could be read, in a world that is meant to lose no split. The job's failure was right. That seed is now a test, which failed before.

Checked by the tester of the last fixes, who did not write the changes. `await_pin` keeps its deadline and its condition, and gains only the remedy that `wait` has, under the unchanged conditions of `late_search`.
The judge of writes excuses one more case, which docs/sql.md states in so many words: it still needs a retry that began before the failure, an update of the same book that took effect, and the reason for an overtaken write. It cannot tell the order of two submissions that overlap, and excuses those, so it cannot fail by chance. It does not ask which of the job's attempts failed, so a first attempt's wrong failure is caught only if a client saw it before the retry, as one does that retries because of it.
`swapDisk` only keeps empty the disk of a node that was wiped and never returns. Its copies could never be read, so no fault that braid could notice is lost, and the rule against losing a split now counts only real copies. The unit tests of the judge and the clients pass, and so does the seed. I did not play the recorded check.
