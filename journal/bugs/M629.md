# M629: A load that never looked at a failed load's files makes them good

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it, in two forms. A load of the link `current` failed, the link was pointed at the next night's folder, and the same command succeeded. And a load of `day=D/_late` failed, and then one of `day=D` succeeded, which passes over that folder. Jobs then finished without the failed files.
A command was known by its paths as they were written, and a hidden folder that it passed over counted as searched.

## The fix

The hashes of where a command's paths lead ([M625](M625.md)) now also depend on the symbolic links and the hidden folders on the way (`placesOf` in `load/place.go`). A path that does not exist has no links, and a success also claims the plain hashes, so a command that ran before its link was made or moved is made good by its repeat.
A hidden folder that is passed over no longer counts as searched, nor as one of the command's paths.

## What it cost

If a repeat goes through other links than the failed command, or a link now leads to a corrected copy, it makes the failure good only by the files' bytes, or by their names with a second sign ([M630](M630.md)). Otherwise jobs wait for `braid forgo`. A command may have 6 places, not 3.
A link that lies inside a searched folder is part of that folder: to point it elsewhere is to take its files away, as deleting a bad file does.

## The test

`TestALoadMakesGoodOnlyTheFilesThatItCouldSee` in `internal/run/load`. Its five cases in which files stay owed were seen to fail, and five more guard sound repeats. The tester's case passes.

## Attempts to break it

On real processes, another tester ran ten sound repeats, nine of them through links or a hidden folder, and all released their jobs with this fix alone. Forty files behind a moved link, and a file in a hidden folder, stayed owed.
Together with [M630](M630.md), a file that had no readable row and was mended in place held jobs if the repeat had another set of links, though none had moved (M881).
