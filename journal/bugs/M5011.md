# M5011: A revert brings back a file that another site has just loaded, and it counts twice with no sign.

Kind: wrong answer
Status: open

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

None yet. The finder proposed this. A revert should pause every site in reach, and `FindTwins` should treat rows that a revert has brought back as newly published.

## The test

`check/bugs/M5011_revert_doubles_a_file_that_another_site_has_yet_to_publish.py`.
