# M561: A page that leads back to itself makes `braid restore` use up all memory

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The engineer who fixed [M560](M560.md) found it, by flipping bits at the start of a database's pages. One made a branch of the tree lead back to itself. Bbolt follows such a circle for ever, and its stack of pages grows.

## The fix

Before bbolt reads any bucket, a restore checks that the pages form a tree (`voter/pages.go`), and otherwise says where else to restore.

## What it cost

One more pass over the pages in a restore. That code knows bbolt's file format.

## The test

`TestARestoreRefusesADatabaseWhosePagesLeadInACircle` did not end without the fix. With it, 168 such flips, among them the first one, each ended in a refusal or in a copy whose records passed their checks.

## Attempts to break it

Each of an independent tester's 331 restores from damaged databases ([M560](M560.md)) ended within its limit of 15 s. In 66 of them one page had another's contents.
The damage was random, so it is not known how many had a circle.
