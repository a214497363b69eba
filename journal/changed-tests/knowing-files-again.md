# Tests changed when files came to be known by their length and inode

## `TestAFingerprintDependsNeitherOnCompressionNorOnHowBytesArrive`

It compares the fingerprints of a file and its compressed copy, apart from `Stamp`, which comes from the file system. It now also leaves out the new field `Inode`, for the same reason.
The other new field, `Size`, is compared.

## `check/bugs/M2356_copy_under_another_day_counts_twice.py`

It ignored the exit code of the stray copy's load, and now demands a refusal. It is still expected to fail, on the attached table.

## The check

A second reader, a model, read the old and the new. Both are as strict. Two files cannot share an inode, and all that comes from their bytes is still compared.
It ran only the script, which gets its refusal and still shows the bug.
