# The reproduction of M590 is replaced

`TestBugM590`, which was expected to fail, demanded that `Outbox.Now` return within a second beside a silent node. It ran no loader, and took that wait to be a time in which nothing is recorded.
Since the [fix](../bugs/M590.md), `Now` still waits, as [M556](../bugs/M556.md) needs, but the loader has been recorded by then.

`TestALoaderIsRecordedBeforeItWaitsForASilentNodesTime` in `internal/serve/service` runs a real loader beside a node that never gives the time, stops it before that wait has ended, and demands that the ledger has its load.
It fails without the fix.

## Verdict of someone who changed none of it

The old test measured a wait, and not the promise. The new one demands the record itself, so it is stricter. It tries again for a minute if the machine is slow, and passed twice under `-race` on busy cores.
