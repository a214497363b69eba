# M2841: `--replace` with an inherited folder takes out the heir's own rows

Kind: lost data
Status: fixed

## Who found it, and how it showed

The tester of the operator's tools. A retired site's folder was corrected, and loaded at the heir with `--replace`. The heir's own rows of that day went, and the other site's counted twice.

## The cause

That of [M2840](M2840.md). Nothing tied the folder to the inherited files, so it stood for the heir's own.
A file that kept its path fared the same if the heir had one of that name in another folder, since a shared name also set the path aside.

## The fix

That of M2840 refuses the folder. And an inherited file's path now counts unless the heir has loaded a file of its own from that very path.

## What it cost

Nothing more. A correction in a folder that neither site has loaded from, with no row in common, still stands for the heir's own rows.

## The test

`TestAnInheritedFileIsKnownByItsPathThoughTheHeirHasOneOfItsName` and the test of M2840, and the script of this id in `check/bugs`, which failed without the fix.
