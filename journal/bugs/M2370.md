# M2370: `braid get` writes no folder to a store that refuses `If-None-Match`, and `braid attach` fails on S3's directory buckets

Kind: other promise
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under R48.
A download to a prefix makes every write conditional, and a listing uses prefixes that do not end in a slash. Both commands fail with the store's bare error code. The script's store imitates those two refusals; no real one was tried.

## The fix

A write that is answered `NotImplemented` is sent again without its condition. The claims that keep two outputs apart in a store which ignores the header do so here too.
A look for one key that is answered with status 400 lists the key's folder instead. A `HEAD` would be cheaper, but gives a marker's time only to the second.

## What it cost

Such a store may be sent each small part twice. No real one has been tried.

## The test

`check/bugs/M2370_some_stores_take_no_folder.py`, which failed without the fix.
