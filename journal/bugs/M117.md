# M117: Two labs on one machine can draw the same addresses, and one then fails to start

Kind: broken promise
Status: fixed

## How it showed, and its cause

`TestAFullSiteMakesRoomByDroppingOnlyItsOwnOldPartition` failed once in a full run, before it had done anything: a node found its address in use, by a node with another cluster's certificate.
Each lab drew one of 65,024 ranges of loopback addresses, and did not look whether it was taken. A run of the tests starts hundreds of labs, many at once, so any test could fail so.

## The fix

A lab claims its range for as long as it lives, and takes the next if that one is claimed (`internal/lab/cluster/loopback.go`). The test that failed is unchanged.

## What it cost

Nothing.

## The test

`TestClustersThatDrawTheSameAddressesGetDifferentOnes`, which fails if the claim does not exclude a second one.

## Attempts to break it

An independent tester claimed all but two ranges, in a network namespace of its own, and started three real labs at once. Two came up, each on one of those ranges, and the third said that other labs had all the addresses.
