# M1127: Iceberg metadata with an unusual name was passed over in silence

Kind: wrong answer
Status: fixed

## How it showed, and its cause

`00001-repaired.metadata.json` did not match the pattern for numbered files, so an older snapshot was read, even if `version-hint.text` named the newer one.

## The fix

A folder with a metadata file that is neither numbered, hidden nor a draft is refused by that name. Jobs wait while the hint names a draft or a version beyond the highest file.
The options are in [types-on-the-way-in.md](../types-on-the-way-in.md).

## The test

`TestNoIcebergMetadataThatMayBeTheNewestIsPassedOver` in `source/lake`.
