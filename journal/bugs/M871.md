# M871: A loader's success makes good the failed load of another that looks just like it

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M800](M800.md) and [M802](M802.md) found it, as what those fixes leave of [M625](M625.md). Two machines loaded their own files from the same path. The first failed, the second succeeded, and a seal passed without the first's rows.
That happened with disks from one image that already had the folder, and with files of the same name on tmpfs. The second form is the price of M800, which takes back that part of [M630](M630.md). It needs loaders without `--append`, of which the second is refused on any night when the first succeeds.
By reading, it also happens on copied disks if the names are the same or the path's top folder is missing; if the second loader has all the 32 sampled names of a larger failure; and if a container lacked its volume, and another on that machine loads a different one from the same path.

## What was tried

M802 tells copied disks apart by a folder that was made since. Here nothing on the way to the files differs, and only the host's name does, as it does for a true repeat in a new container. To go by that held the jobs of every such loader (M800).
A fix needs the operator to name each loader. A path of its own does that today.

## The test

[The reproduction](../../check/bugs/M871_twin_loader_makes_good_another_machines_failure.py) was expected to fail.

## How it was closed

[A failed load is a debt of named files](../debts.md), and only its own loader pays it with other bytes. Loaders have names, and the default has a random token. The reproduction passes. So do `TestWhatASuccessPays` in `internal/ledger/debt_test.go` and `TestOnlyItsOwnLoaderMakesGoodAFailureWithOtherBytes`.
