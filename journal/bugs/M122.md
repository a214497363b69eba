# M122: An output whose manifest is lost cannot be dropped, and holds a drain up for good

Kind: crash or hang
Status: fixed

## How it showed, and its cause

Found by reading, and then shown. `braid drop` looked the job up with the request that lists an output's parts, which needs the manifest. A site that such an output names could never be drained, and `braid drain` did not say which output it waited for.

## The fix

`braid drop` asks for the job alone, and the drain names one of the outputs that it waits for.

## What it cost

A new field, `OutputRequest.job_only`.

## The test

The end of `TestAManifestsFileIsRepairedAndNeverReadsAsEmpty`, in `internal/storage/keep`, which was seen to fail without the fix.

## Attempts to break it

An independent reader read the change, and saw a drain name the output that it waited for while that output's other site was down. No manifest was destroyed.
