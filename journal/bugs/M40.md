# M40: `braid forgo` succeeds, and the failed load holds jobs all the same

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 8014 of the recorded check, `--with requests`, at `38f78be`. A site's node was killed during a load, and came back. The loader then met a bad row, and exited with the advice
that jobs wait "until `braid forgo feed` is run here". That command succeeded a second later. But a load of the same command was still open in the ledger. It became a failure after the policy's
`idle-load`, and held every job on the table until the run ended. No answer was wrong, and the job's status names the remedy, which is to run `braid forgo` again.

The likely cause, by reading: a command's success ends those of its own loads that are still open (`Ledger.settle`), and its failure does not (`txn.announce`). `forgo` acts only on failures.

`check/bugs/M40_forgo_does_not_stick.py` shows it if its kill falls while the load is open.

## The fix

A command's failure now ends its own open loads, as its success does, so they are failures by the time that the loader exits. The loader also goes on trying to say so for 20 s, whatever its
`--patience`. If even that reaches no node, its error says so, and `braid forgo` finds the open load ([M42](M42.md)).

## What it cost

One more read of the ledger for each failed command, and up to 20 s before a loader exits whose site has died under it.

## The test

`TestAFailureEndsItsOwnOpenLoadsSoThatTheyCanBeForgone` in `internal/ledger`, seen to fail without the fix.

## Attempts to break it

An independent reader paused the site, cut it off, and killed one of its two nodes, each a second into a load with a bad row, and ran `braid forgo` as soon as the loader had exited. No job was held after `idle-load`.
For a loader that is itself killed, see [M42](M42.md).
