# M580: A running job does not hear of a cut-off site's failed load for a date that has expired since its pin

Kind: wrong answer
Status: open

## How it showed, and its cause

The engineer who fixed [M325](M325.md) found it by reading, and reproduced it in a Go test. A load of the oldest date that a table keeps fails at a site that is cut off. A job pins that date, the date expires, and only then does the site tell the ledger.
The ledger notes no failure for an expired date (`lacking`, in `ledger/announce.go`). So the job finishes with the other sites' rows of that date, and without those.

## The fix

None yet. If the notice comes before the expiry, the job now fails with the reason. Counting every expired date in a delayed notice was considered and not built: a loader that is given a whole folder names all of those every night, so sound jobs would fail.
The ledger would have to keep the names of those files with the delay, for the driver to compare with its pin.

## The test

`check/bugs/testdata/internal/driver/bug_M580_test.go` is expected to fail.
