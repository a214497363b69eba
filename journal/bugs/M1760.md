# M1760: The part of a job that was never recorded stays for ever

Kind: broken promise
Status: fixed

## How it showed, and its cause

The author of [the short way](../short-way.md) named it by reading, and the checker showed it on real processes. A site is cut off, takes a small job, and restarts.
The job began beside its submitting write, and synced a part. That write never applied. Only a lead that had had the job's orders would ask the ledger to disown the attempt,
and it kept that duty in memory. The next lead found an owner that the ledger had not heard of, whose files rule 6 keeps. That wasted disk, and harmed no data and no answer.

## The fix

A lead that finds files of an unknown attempt asks the ledger to disown it, after the same 20 s. That write applies only if the job has no record.

This alone would delete the outputs that a restore has forgotten, which are unknown too and are promised to stay. So the name of an attempt that may begin ahead ends with a hash of
the ledger's origin, which every restore changes. Only that ledger disowns it. No attempt of an earlier release has such a name.
A synced note at each site was weighed instead. It would cost every small job a sync, and a new stored format.

The part of an unrecorded job still stays if a restore comes before it is disowned, like the files of any job that a restore forgets.

## The tests

`check/bugs/M1760_part_of_an_unrecorded_job_stays.py` still had the part after 91 s without the fix. With it, the part went after 25 s.
`TestAnUnknownAttemptIsDisownedOnlyByTheLedgerThatItWasSubmittedTo` restores a real member, and fails if `Disown` ignores the name.
