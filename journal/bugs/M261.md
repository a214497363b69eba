# M261: A refusal or a success makes good a command that began after its own

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found by attacking the fix of [M104](M104.md), and shown on real processes. A site was cut off while a patient loader offered a copy of a loaded file. A new file then arrived in that folder, and a second loader
found it and was killed. When the links returned, the first command was refused, which ended the second's debt. A job finished without the new file.

Only their times order the commands of a site that is cut off, and a refusal counted from when it was given. A success had a smaller error of the same kind: its time of
beginning was worked out after the site's nodes had been asked for their notices, which takes 4 s if one is paused.

## The fix

`BeginLoad` says how long ago its command began, as `AnnounceLoad` does. Both turn that into a time before they wait for anything. Since [M319](M319.md), both carry the time itself.

## What it cost

A field in `BeginLoadRequest`.

## The test

`TestARefusalOfLoadedFilesDoesNotMakeGoodATryThatBeganAfterItsCommand` and `TestASuccessThatWaitsForASlowNodeDoesNotMakeGoodALaterTry` in `internal/serve/service`, both seen to fail without the fix.
On real processes the job now waits.

## Attempts to break it

An independent reader only read it. A request's time on its way still counts towards the command's beginning, so a node that is paused with the request unread takes the command for younger than it is.
The table's version guards against that if the first command had committed before the second began. A second reader played commands that overlap, on the ledger in one process, and the suspicion was right: see [M315](M315.md) and [M319](M319.md).
