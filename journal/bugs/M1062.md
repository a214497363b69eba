# M1062: A download that is repeated is refused

Kind: broken promise
Status: fixed

## How it showed, and its cause

A PUT that landed and was answered 500 was tried again into a 412. `get` failed and said to run it again, and the repeat was refused as "not empty". So was a repeat after a kill, or after a success that the scheduler had not heard of.

## The fix

For a store, see [M1061](M1061.md). A local folder that has just the output's parts, each with its hash, counts as saved (`client/output.go`). Anything else in it is refused as before.

## The test

Those of M1061, `cmd/braid/testdata/jobs.txtar`, and `TestGetPassesOverADarkSiteADeadNodeAndACorruptCopy` in `internal/serve/service`. See [the changed tests](../changed-tests/repeated-downloads.md).
