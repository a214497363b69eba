# M3670: a site's loads that are published together count as one piece, and a job does not wait for the rest of their date

Kind: wrong answer
Status: fixed

## Who found it

A trial of the sites' logs on real processes, before they were released.

## How it showed

A site loaded two dates in 26 pieces each, six at a time, and the table had no declaration. A job on the second date ran at once. Before the logs it waited, since the site had not shown that the date was whole.

## The cause

A delivery was told from the next by the version that brought it, and one write now publishes many loads. A busy site also kept a partition's second and third loads back for a minute, and a dark one for longer.

## The fix

A delivery goes by its position in the site's log too, and a batch counts as its members (`tabledb/deliveries.go`). A partition's first three loads are published at once.
A cut that has one of those has the gate judge the table again, as it does for a new partition.

A watermark by rows had the same fault. It tells by versions whether a site's rows ran ahead of its partitions' dates, so a load of the same write now counts as earlier if it may be (`tabledb/watermark_rows.go`).

## The test

`TestEachLoadIsAPieceOfItsDateHoweverItIsPublished` in `internal/run/publish`, and `TestALocalDateBesideTimesInUTCIsGivenItsLateness` in `internal/run/driver`.
