# A4: An output's third copy is never deleted, once two of its sites have each given one up before

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/ledger.md says that when a dark site returns, "the manifest drops the third" site, which deletes its copy. In seed 7001 an output stayed at three sites, and its manifest went on naming a fourth that had been removed.
A site that has ever dropped a file can never again count as a survivor (`Holders.Former`, internal/ledger/copies.go:39 to 47), and `review.surplus` (internal/storage/keep/repair.go) needs two survivors. After some outages and one retirement, too few are left.
Only disk space is wasted, until the output goes; but a table that is made in SQL never expires. Let a site count again once it has read a new copy back after its deletion was fenced out, or else document the limit.
Reproduced 2 of 2 times with A4_third_copy_stays_for_ever.py, which takes just over two minutes.

## The fix

A site that once dropped a file may be a survivor again, if the manifest at the write is still the one that was read before the site confirmed its copy (`ledger/copies.go`). The site was then
named all the while, so the confirmation has fenced out every earlier deletion. Holders that never dropped the file are still preferred.

## What it cost

Where such survivors are needed, an output loses one batch of 256 surplus files a round.

## The test

`TestACopyThatWasMadeAgainSurvivesOnlyIfTheManifestIsAsItWasRead`, in `internal/ledger`, and the case "all have dropped it before" of `TestWhatIsCopiedAndWhatIsDropped`, in `internal/storage/keep`.
Both were seen to fail without the fix.

## Attempts to break it

An independent reader checked the argument against the code that drops a copy and the removal of a site, by reading alone, and found no hole.

A second reader paused or killed one of an output's holders six times in a row, with `--dark-site 1s`, and watched the disks. The output was never at fewer than two sites, and was at just two a minute after the last outage.
