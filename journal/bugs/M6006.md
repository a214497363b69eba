# M6006: After a correction from another folder, the nightly load of the growing folder is refused, and the new day is not loaded.

Kind: other promise
Status: fixed

## Who found it

The tester of a week's pipeline, at a97ca6ca.

## How it showed

Other promise. Plain use. docs/loading.md: "A load is atomic and safe to repeat, so you can give it the same growing folder every night."

A day is corrected as the first example of docs/reloading.md shows, from `corrected/day=...`. No file in the usual folder changes. The next scheduled load of that folder exits with 3, since the old file "has the bytes of a file whose rows ... were replaced". It loads nothing, and jobs wait for the new day.
Copying the corrected files over the old ones is refused as well, as "the same bytes as a file that site hamburg loaded". The messages name the remedy, which is `--skip-loaded` in the schedule for good. But the correction gives no hint, so the first sign is a stopped night. It repeated 2 times in 2, and once by hand.

## The cause

The tombstone's verdict in internal/ledger/tabledb/offer.go refuses even the very path and bytes that were replaced.

## The fix

A file with the very path and bytes of a replaced or reverted one is skipped, with a note that says how to have its rows again. So is the correction, once it has been copied over that file. Equal bytes at any other path are still refused.
The cost is that such a load now exits with 0, where it had 3.

## The test

`TestACorrectionDoesNotStopTheLoadsOfItsGrowingFolder` in ledger, and
`check/bugs/M6006_a_correction_stops_the_loads_of_its_growing_folder.py`.
