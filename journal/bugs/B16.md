# B16: A copied file counts twice once a hundred later loads have come

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: docs/reloading.md ("A few files from a large, older load can escape") and journal/reloading.md. Promise 17a still says that a moved or copied file "is never counted twice", and the same page that braid never doubles a file on a guess.
"Older" is short: only the newest hundred loads of over 15 files are searched, at all sites together. Seven sites that load every hour pass that in fifteen hours.
A file of yesterday's that is copied into today's folder is then loaded with no flag and no warning. Four of five such copies were, and 160 rows counted twice; straight after the first load all five were refused.
The cause is the budget at internal/ledger/offer.go:120, which charges each load as 1,000 files. Every site already has every load's list of files on its disks, so it can keep one index of their hashes and
search all history. At the least, charge small lists at their true size.
Reproduced 2 of 2 times with B16_copied_file_of_an_older_load_counts_twice.py.

## The fix

Every load is now searched for an offered file's bytes (`ledger/contents.go`). A load of up to 100 files has a short hash of each in its record. A larger one's list is read once by
each node that needs it, which remembers eight bytes a file. Changed versions are found in the same way: [M140](M140.md).

## What it cost

The format gains `Load.Contents`, of up to 500 bytes. A node's first load of a table reads every larger load's list, at 120 bytes a file, and the node keeps 8 bytes a file: 100 MB for ninety nights
of 20,000 files at seven sites. That was not measured. A load without `--append` is refused if any such list can be read at no site.

## The test

`TestACopyOfAnyFileOfAnyLoadIsRefused` in `internal/ledger`, which failed without the fix.

## Attempts to break it

On real nodes, one file of a load of 120 was copied into another day at a third site, after that load had moved to an heir. It was refused.
A changed copy in another partition was still sought only among recent loads, which was [M140](M140.md).
