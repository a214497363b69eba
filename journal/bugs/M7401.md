# M7401: A table with retention cannot be loaded at a site that is cut off, if the folder still has expired days.

Kind: other promise
Status: open

## Who found it

The tester of the operator's tools, at 51d84192.

## How it showed

Other promise. One ordinary fault: a site is cut off. Promise 30: "A site goes on loading while it is cut off from the others. Only a table's first load there, a change of columns and `--replace` need the other sites" (docs/loading.md). The same page says that "you can give it the same growing folder every night".

A table keeps two days. Two shippers of site c each load their own growing folder. While c is cut off, a shipper loads its folder with a new file of today. The load waits out its patience, and exits with 5 and "the ledger did not answer". None of its new files is loaded, and jobs later wait until it is repeated. With one shipper the same load succeeds. It repeated 2 times in 2.

It also shows with one shipper, once a late file comes for an expired day. By reading, a site with several shippers needs the ledger once for each day that expires, so any outage over midnight stops all of them until the link is back.

## The cause

`judge` in `internal/ledger/tabledb/begin.go` calls `notePassedOver` (retention.go), which writes the table's head in the ledger, and fails the load if it cannot. It has something to write whenever `neverRead` (retention_counts.go) finds that the skipped files of a day are not exactly all that the site had of that day. One shipper's files never are.

## The fix

None yet. The finder proposed this. Note the passed-over days in the site's log, as an event that the publisher takes to the head. Jobs hear the site in any case.

## The test

`check/bugs/M7401_retention_keeps_a_dark_site_from_loading.py`.
