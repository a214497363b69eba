# The test of a member that differs from the others

[M2312](../bugs/M2312.md) has the cause. All of these are in `internal/ledger/voter`. No limit, number of writes or assertion has changed.

| Old | New |
|---|---|
| `TestAMemberThatDiffersFromTheOthersCostsTheSeat` changed the database's first entry, which a repeated write may have replaced | It changes the latest entry of the same record. Unless the write was repeated, that is the same entry |
| `awaitDatabase` looked for two fixed keys, which an earlier call may have written | It writes and looks for keys of its own, so every call waits |
| A wait that ran out said only what it had waited for | It also logs each node's phase and seat, and whether it has a leader |

## The check

A second reader (a model) found all three as strict or stricter. It only read them, and ran nothing.
The damage is the same, and the member must still lose its seat while a sound one keeps its own. If the record is missing, the search panics, so the test cannot pass without damage.
`awaitDatabase` now waits where it could return at once, and a wait that runs out still fails.
