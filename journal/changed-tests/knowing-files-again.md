# Tests changed when files came to be known by their length and inode

## `TestAFingerprintDependsNeitherOnCompressionNorOnHowBytesArrive`

It compares the fingerprints of a file and its compressed copy, apart from `Stamp`, which comes from the file system. It now also leaves out the new field `Inode`, for the same reason.
The other new field, `Size`, is compared.

## `check/bugs/M2356_copy_under_another_day_counts_twice.py`

It ignored the exit code of the stray copy's load, and now demands a refusal. It is still expected to fail, on the attached table.

Not yet checked.
