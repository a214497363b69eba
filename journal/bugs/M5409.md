# M5409: A site that is dark during a restore says that it has the files, and forgets them when it returns.

Kind: lost data
Status: fixed

## Who found it

The tester of the operator's procedures, at a97ca6ca.

## How it showed

Lost data. One ordinary fault, beside the restore: a site is cut off meanwhile. "Redo what happened after the backup: load those files" (docs/backup.md), and "A site goes on loading while it is cut off" (docs/loading.md).

Site c loads a file after the backup, and is then cut off. Every node is stopped, the backup is restored at a, and all start again. The operator repeats the recent loads at each site. At c that exits with 0 and "nothing to load: t has these files at c already", since c still reads its copy of the old ledger. When the link returns, c learns of the restore, and the file's rows are gone. The next job finishes without them, and does not wait. Without the cut, the same steps bring the rows back. It repeated 3 times in 3.

## The cause

A dark site notes that it has passed over files (`Relied`, in ledger/tabledb/afterwards.go), but only a later drop turns that into a debt (`oweIfDropped`). `afterRestore` ignores it.

## The fix

Each commit leaves a receipt in the site's log. After a restore the site keeps the loads that continue the restored table, and owes the files of all others ([the design](../logs-and-restores.md)). A dark site does so when it hears of the restore, whatever it has answered meanwhile.

It costs one more record in each commit's write. After a restore, jobs wait until the site's later files have been loaded again, or forgone.

## The test

`TestEveryConfirmedLoadIsPublishedInATailDroppedOrOwed` in internal/ledger, and `check/bugs/M5409_dark_site_passes_over_files_that_a_restore_has_forgotten.py`.
