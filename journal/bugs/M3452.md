# M3452: A replaced ledger member never catches up if its snapshot takes over five minutes

Kind: crash or hang
Status: fixed

## How it showed, and its cause

At 2 Mbps, a wiped member's snapshot of about 100 MB stopped at 84 MB and began again, for ever. The server for peers had etcd's `ReadTimeout` of five minutes, which covers a whole body.
Etcd's own listener renews that deadline at each read, and ours did not.

## The fix

Only a request's header and an idle connection have that limit. With real members on throttled connections, the member then served after 380 s.

## The test

`TestASnapshotMayTakeHoursToArrive` in `internal/ledger/voter`, on a simulated clock.
