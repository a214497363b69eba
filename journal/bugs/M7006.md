# M7006: If the lead of a new site of two nodes dies while it founds the site's log, the log waits until that node is back or removed.

Kind: crash or hang
Status: open

## Who found it

`TestSlicesAreEvictedFromAFullDisk`, in the run of CI at e432f1f4. It killed the lead of a site of two nodes 1.4 s after their start, in order to take its place.

## How it showed

The other node said for five minutes that most of the log's voters were down, and a job on a table that the site had never loaded did not end. The message names its remedies, which this run did not try.

## The cause

`found` in `internal/ledger/voter/site_lead.go` records the founders in the ledger, and then invites them. A founder that was never invited has no seat, just like one that has lost its disk.
So it waits for the other, which may have writes. That the lead died in that moment is inferred from the message and the code, since the logs do not show an invitation. `found` is as it was at a97ca6ca.

## The fix

None yet. It was found too late for a change to the log to pass through the whole of CI.
Each node could name, in its answer to the founder's greeting, the seat that it would take, and keep that in memory. If it later finds that seat in the ledger and has not used it, it knows that it has lost nothing, and can take it uninvited.

## The test

`check/bugs/testdata/internal/ledger/voter/bug_M7006_test.go` stops the lead as soon as the ledger has its record, and is expected to fail.
Its first form wrote that record by hand, which another reader showed no safe fix could pass, since that state is also that of a lost disk.
The test that met it by chance now [lets the log serve before the kill](../changed-tests/logs-16.md). **That mends nothing in the product.** Take that line out again with the fix.
