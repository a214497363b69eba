# M5011: A revert brings back a file that another site has just loaded, and it counts twice with no sign.

Kind: wrong answer
Status: fixed

## Who found it

The tester of loading, at a97ca6ca.

## How it showed

Wrong answer. Plain use, while the other site has 20 or more loads a minute. "A revert is refused if a later load ... has loaded one of the old files elsewhere" (internal/ledger/tabledb/doc.go), and "Each row counts once" (docs/guarantees.md).

Site a has loaded one of b's files by mistake, and takes it out with `--replace --drop-unmatched`. Site b, which is busy, loads that file of 100 rows. Then a reverts its replacement.
The revert exits with 0, and every later job counts 200 rows. No job waits or warns. If b's load has been published first, the revert is refused, since the file "would count twice". By reading, the window is the whole outage if b is cut off.
It repeated 3 times in 3.

## The cause

`Txn.revert` in internal/ledger/tabledb/replace.go pauses only its own site, so `refuseLoadedSince` misses the other sites' tails. `twinsOf` in afterwards.go then passes over the load that came back, since it goes by `Load.Since` and not by the partitions' own.

## The fix

A revert takes the whole table, so it pauses every site in reach. A site that was out of reach is judged afterwards (M7052).
The cost is that other sites pause too, for a second or so, and that a revert waits eight seconds for a site that seems to be in reach and does not answer.

## The test

`TestARevertSeesOtherSitesUnpublishedLoads` in run/publish, and
`check/bugs/M5011_revert_doubles_a_file_that_another_site_has_yet_to_publish.py`.
