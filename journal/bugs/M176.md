# M176: After a restore, nodes that have forgotten a site finish jobs with their output at one site

Kind: broken promise
Status: fixed

## How it showed, and its cause

The fix of [I10](I10.md) takes the sites from the ledger's members, and a restored ledger has one member. On a real cluster whose nodes had lost their `peers.json`, a job that waited for the dark second site finished at once after a restore.

## The fix

A restore records the members that the database had, and every node that learns of the ledger counts their sites, unless they have been removed (`Origin.Former`).

## What it cost

One more field in the list of members. Its absence means that none is known.

## The test

`TestARestoredLedgerKnowsTheSitesThatItHad`, which failed without the fix.

## Attempts to break it

An independent reader only read it, and saw its test fail with the fix undone.
