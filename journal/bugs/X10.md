# X10: The last signer is removed by force, and the doctor passes

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester of the operator's tools found it, at 571efa79. After `braid remove a/1 --force` the doctor exited with 0, while `braid user add` failed with "start one of []".

The doctor looked only at the dates of certificates, so its first warning would have come months later.

## The fix

The doctor fails once every signer has been removed, and it and the commands that need a signer name the remedy. The removal itself stays allowed: a stolen or dead signer must be removable, the manual's steps for a theft begin with it, and it does not delete the key.

## What it cost

One read at the nearest ledger member for each `braid doctor`. There is no metric for it.

## The test

`TestSignersAreReportedOnceTheLastIsRemoved` in `internal/serve/membership`, `TestTheDoctorFailsOnceEverySignerHasBeenRemoved` in `internal/serve/survey`, and `check/bugs/X10_*.py`, which also runs the remedy.
