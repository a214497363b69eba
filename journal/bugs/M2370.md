# M2370: `braid get` writes no folder to a store that refuses `If-None-Match`, and `braid attach` fails on S3's directory buckets

Kind: other promise
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under R48.
A download to a prefix makes every write conditional, and a listing uses prefixes that do not end in a slash. Both commands fail with the store's bare error code. The script's store imitates those two refusals; no real one was tried.

## What has been done

No fix has been tried yet. A download of one file works in such a store. [Stores](../../docs/stores.md) lists both cases.

## The test

`check/bugs/M2370_some_stores_take_no_folder.py` is expected to fail.
