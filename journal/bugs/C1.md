# C1: At an heir, a repeat of `load --replace` takes out the rows of the retired site

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/reloading.md: "Every command is safe to repeat, with its flags", and "Other sites … stay as they are". After `drain a --to b`, a's loads count as b's own. When b runs its usual `--replace` on its own unchanged folder, it replaces a's rows of that partition too, exits with 0, and a day later they are deleted. The guard against unmatched files does not fire if both sites use one file name. The documents recommend scripts that always give `--replace`, and the retired site's files may be gone with it. F1 has the same cause, reached by a correction.

Cause: ledger/move.go:76 forgets where the rows came from, and ledger/replace.go:87 and `Table.within` go by `Site` alone. Fix: record the origin in a moved load. Let a replacement take only rows of the site's own origin, unless a flag names the other. C10 is mended by the same record.

Evidence: reproduced 2 of 2 times with C1_replace_at_heir_wipes_inherited_rows.py.

## The fix

A load's `Loader` already survived a move, so `Load.Origin` now gives the site that loaded the rows, beside `Site`, which holds them. A replacement, its revert and
`drop --site` go by the origin. The heir still compares its files with the inherited ones, except that a shared name or path proves nothing where it has a file of its own by that name.
A replacement can now take rows from two holders, so it counts them, and a revert is refused once one of them has let its share go.

## What it cost

An heir corrects inherited rows by a drop and a load, and no longer by `--replace`. The format gains `Replacement.Holders`, and the protocol `TableLoad.origin`.

## The test

`TestAnHeirReplacesOnlyTheRowsThatItLoaded`, `TestAnInheritedFileDoesNotStandInForTheHeirsEqualOne`, `TestAnHeirsReplacementIsNotSplitByAHealOfInheritedRows` and `TestADropBySiteTakesTheRowsThatTheSiteLoaded` in `internal/ledger`. Each failed without the fix.

## Attempts to break it

An independent reader wrote a random test of three sites whose folders have the same paths: loads with and without `--replace` and `--append`, moves in any direction, heals at
whichever site holds the rows, reverts and drops by site, each compared with a model (`TestEachSitesFilesCountOnceThroughMovesHealsAndReverts`, 40 seeds of 80 steps). No file was lost or doubled.
An heir's first file of a day is still refused without `--append` if an inherited one has its name. That was left, since it may as well be the inherited file, corrected.
