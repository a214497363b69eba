# M5408: On a site's full disks, dropping partitions frees nothing, though the doctor says to.

Kind: crash or hang
Status: fixed

## Who found it

The tester of the operator's procedures, at a97ca6ca.

## How it showed

Crash or hang. One ordinary fault: another program fills the disks of a site's nodes. The doctor's remedy is "`braid drop --table TABLE --partition OLD --site SITE`", and docs/troubleshooting.md has the same.

The three disks of site c are filled to the last byte. The site's log stops, with 0 voters serving, so the site cannot load and jobs on its tables wait. The operator drops three fifths of a table there, and the command exits with 0. Two minutes later the site still stores 229 MiB of 229. On c29452b6 the same drop leaves 91 MiB. With 20 MiB free on each disk, today's build frees the space too. It repeated 2 times in 2. At a site of one node the log came back by itself after about a minute, apparently once the ledger's member there had lost its seat and its files.

## The cause

The cause, by reading: `lifeOfLoad.find` in ledger/fate_load.go asks the site's log (`TraceOf`) about every load that is not whole in the ledger. The log cannot start without room, since it must write `seat.json`. So nothing is deleted until the log serves, and it cannot serve until something is deleted.

## The fix

The ledger alone decides for a load that it has had, unless an open job's cut may read that in the site's log. So a drop frees its files while the log does not serve, and the log then has room to start.
A job on the table that was submitted before the load was published still keeps its files, as it should. It costs nothing, and spares the log a question for each dropped load.

## The test

`TestDroppedRowsAreFreedWhileTheirSitesLogDoesNotServe` in ledger, and
`check/bugs/M5408_dropping_partitions_frees_nothing_on_a_sites_full_disks.py`.
