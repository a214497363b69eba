# M371: `braid drain NODE && braid remove NODE` is refused while the site loads

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it, by retiring the third node of a site while loads went on. The drain ended, and the removal was refused: "its site's lead has yet to list its files".

Where fewer than three nodes stay, each load still puts a copy on the draining one. For every file that it gained, the lead began a new walk through all of the site's files, and counted the drain as unfinished until that ended.
By reading, at a site whose walk is longer than the time between loads, the drain would never have ended.

## The fix

A draining node's new file has only its own load or output listed, as any other node's does. Safety does not rest on that listing: a load's commit counts no copy on a draining node,
and a removal has every file that the ledger names, and that the node has, read back from the nodes that stay.

## What it cost

Nothing.

## The test

`TestADrainEndsWhileItsNodeGoesOnGainingFiles` in `internal/decide/replica`, which failed without the fix. It also checks that a file which only the draining node gains is still counted. The tester's script then retired 20 nodes with no refusal.

## Attempts to break it

An independent tester joined, drained and removed a real site's third node five times while three clients loaded there. No removal was refused, and each retirement took about 4 s.
With one of the two remaining nodes then killed, the table had exactly the rows of the 79 confirmed loads.
