# M6: A rotten Delta or Iceberg file is taken for sound once it has been touched and attached again

Kind: wrong answer
Status: fixed

## How it showed, and its cause

An independent reader found this while trying to break [B8](B8.md). A site remembers a data file's first hash under the file's version, which includes its times. After a `chmod` or a copy, braid asks for
`braid attach` to be repeated, and then reads the rotten file as a new one. The sum is wrong, with exit code 0.

## The fix

The witnesses remember a hash under the table's ID and the file's name and size, since these formats never write a data file twice. They note it only once a map has read the file without an error, so a file that came damaged can still be restored.

The same hashes mend a nuisance. A `chown`, a `chmod` or a restore used to fail jobs until `braid attach` was repeated. Now a file whose version has changed is read if a witness knows its bytes.
One that no job has read yet still needs `braid attach`, because nothing can tell its new owner from new contents.

## What it cost

A second round of calls to the witnesses for a file's first map. The hashes that were noted under the old key are forgotten. `site.Witness` has another request and answer.
A list of splits has the table's ID (`piece.Schema.Table`).
If a file came damaged in a way that its first job did not notice, its sound copy is refused until the table is compacted, since nothing says which of the two is right.

## The test

`TestIcebergAndDeltaTables` in `internal/run/attach`, "touched files", and M6_rot_is_taken_once_the_file_is_touched.py. Both failed without the fix.

## Attempts to break it

**An independent reader broke the first version.** A table that was made again, with a file of the same name and size, was refused for good, though `braid attach` used to mend that. The table's ID is now part of the key.
The last step of "touched files" failed without it.

A second reader only ran the reproduction again, which passed.
