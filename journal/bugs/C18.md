# C18: A drain never ends if the leaving site has no direct link to a site that lacks its outputs

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/operators.md: "Open every pair of sites if you can. While a link is down, braid goes around it"; promise 31. Site a reaches only b, and jobs work. An output lies at a and b. `drain a --to b` moves the rows and the vote, and then says "outputs still to be copied: 1" for ever, though b could copy it to c. A table that was made in SQL never expires, so only `--force` ends this. By reading, an heir without a direct link hangs in the same way, and only the log says why. Sites behind a hub are usual.

Cause: keep/repair.go:143 makes the first holder that answers the only sender, and :158 lets it send only over a direct link. Fix: let a holder send if no earlier one has a link to any receiver. Refuse an heir that has no direct link, or name that as the obstacle.

Evidence: reproduced 3 of 3 times with C18_drain_needs_a_direct_link.py.

## The fix

Each keeper's report says which of its links are up. The sender of a file is the first holder that has a link to a site which can take it (`keep/repair.go`). If the link from a draining site
to its heir is down, `braid drain` now names that as an obstacle, and says to open it or to name another heir.

## What it cost

A list of sites in each keeper's report. Rows still move to an heir only over a direct link.

## The test

The case "the first holder has no link" of `TestWhatIsCopiedAndWhatIsDropped`, in `internal/storage/keep`, which was seen to fail without the fix.

## Attempts to break it

An independent reader retired one end of a chain of four sites, in which one more link was cut in one direction only, with tables that had been made at each site. A far heir was named as an obstacle. With a near one the drain and the removal ended, and every table read rightly at the other end.
