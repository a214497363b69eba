# M1151: Rows and outputs are deleted although a job that cannot be decoded reads them

Kind: broken promise
Status: fixed

## How it showed, and its cause

The review of 571efa79 found it. The listing of open jobs left such a job out, and the drop of an output, the fate of a load and the removal of a site all went by that listing.

## The fix

Listings that guard a deletion fail on a record that they cannot decode. See [the formats](../formats.md).

## The test

`TestNothingIsDeletedThatAnUndecodableJobMayRead`, `TestARemovalCannotMissAnUndecodableOutput` and `TestAnUndecodableInterruptedLoadDoesNotExpire` in `internal/ledger`.
