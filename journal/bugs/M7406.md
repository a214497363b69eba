# M7406: Of two sites, the second forgets its own confirmed loads if its member lags when the first is lost.

Kind: lost data
Status: fixed

## Who found it

The tester of the operator's tools, at 51d84192.

## How it showed

Lost data. The site with the votes is lost, while the other site's member of the ledger has been behind for over a minute, as on a slow disk or while it catches up over a slow link. Promise 99: "braid reports a change as done only once the other has it too", and "if the site with the votes is lost, run `braid restore --own-copy` at the other" (docs/ledger.md).

The member at b is paused, and the doctor says that it "is catching up". Site b confirms three loads. After 100 s a is lost, and b's own copy is restored. The table has 1 row of 4, though b has lost no disk. No job waits or warns. If a is lost within the first minute, the loads are kept or owed. It repeated 2 times in 2.

## The cause

`CommitLoad` in `internal/serve/service/load.go` does not wait for the second site if the site's log has confirmed the load. That is sound only while the log keeps it. But `worker.trim` in `internal/run/publish/worker.go` deletes a load a minute after any member shows it as published, and that member may be at the other site. `afterRestore` in `internal/ledger/sitelog/epoch.go` then sees that `Trimmed` is above `Published`, and owes nothing for that, even after a restore from an own copy.

## The fix

Each commit leaves a receipt in the site's log, which outlasts the trim. After the restore the site owes those files, and jobs wait until they have been loaded again ([the design](../logs-and-restores.md)).
The site still does not keep such loads. To put off the trim until the second site has them would let the log grow for as long as that site is down.

It costs what [M5407](M5407.md) does.

## The test

`TestEveryConfirmedLoadIsPublishedInATailDroppedOrOwed` in internal/ledger, and `check/bugs/M7406_second_site_forgets_its_loads_before_its_member_has_them.py`.
