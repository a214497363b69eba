# M227: What an interrupted `init` has left lets a later one delete another node's keys

Kind: lost data
Status: fixed

## How it showed, and its cause

Found in the audit of [deletions](deletions.md). The fix of [M174](M174.md) takes `NAME.unfinished` for proof that the keys beside it were never used. But keys have fixed names in their folder, whatever the configuration is called.
If an `init` was cut short before it wrote any, a cluster could be set up in that folder under another name, and the stale file stayed. An `init` under the first name then deleted that cluster's keys, with the authority's.

## The fix

The file is called `node.yaml.unfinished` whatever the configuration is, so any `init` or `join` in the folder clears it before it writes a key (`node/setup.go`).

## What it cost

Nothing.

## The test

`TestAnInitThatWasCutShortIsNoReasonToDeleteALaterNodesKeys`, which failed without the fix.

## Attempts to break it

An independent reader killed a real `init` 40 times, 33 of them before it was complete, and ran one under another name in that folder, then the first again. The last was always refused, and changed no file.
