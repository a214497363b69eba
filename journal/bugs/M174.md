# M174: An `init` that a power cut has interrupted cannot be run again

Kind: broken promise
Status: fixed

## How it showed, and its cause

`init` cleared up after an error, but not after a power cut or a kill. The next try then refused to overwrite the keys and the profile, which "may be another cluster's only copy", and the operator had to decide what to delete.
An interrupted `restore` also left its working folder for ever.

## The fix

`init` first writes the configuration as `node.yaml.unfinished`, and renames it last. While that file exists and no node has run in its data folder, `init` and `join` delete what that try left, and the profile only if it has that try's token.
A restore clears away the last one's working folder.

## What it cost

Nothing.

## The test

`TestAnInitThatWasCutShortCanBeRunAgain`, and `check/bugs/K1_power_cuts.py --setup`, which cuts the power between the syncs. Both failed without the fix.

## Attempts to break it

An independent reader went through what it deletes, and found [M227](M227.md).
