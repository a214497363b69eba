# M106: A load that a draining site can only refuse holds the removal of that site

Kind: broken promise
Status: fixed

## How it showed, and its cause

In the recorded check, with seeds 9200 and 9201, `drain` exited with 0 and `remove` was then refused: "a load there has not ended". A loader announces its command before it looks for files, and the removal counted that announcement
as an open load. So a loader that was being refused held it, and one that had been killed held it until its silence was noticed. Loaders that try again and again could hold it for ever.

## The fix

An announcement is no obstacle to a drain or a removal (`ledger/leave.go`). It has no rows, and the load that would bring them is refused at a draining site, and still guards the site's decree. The removal ends the announcements that are open,
and the write that records one guards that decree too, so that none is left open at a site which has gone (`ledger/announce.go`).

## What it cost

An announcement reads one more record.

## The test

`TestAnAnnouncementNeitherHoldsNorOutlivesASitesRemoval`, in `internal/ledger`, which failed without either half of the fix.

A real site was then drained and removed while four loaders tried again and again there. The removal succeeded at once, and the next job had every row once. The two seeds were not run again.

## Attempts to break it

An independent reader ran three loaders without rest at one of four real sites, and killed a fifth of their commands, while the site was drained to an heir, put back in service, drained again and removed.
The next job had the row of each of the 32 confirmed loads once, and none of the 735 refused ones. A killed command's real load still holds the drain until it is given up, which took over 50 s in one run.
