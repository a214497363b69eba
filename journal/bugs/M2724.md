# M2724: An upgrade deletes an output whose name a later job has in another case

Kind: lost data
Status: fixed

## Who found it, and how it showed

The tester of the fixes to names and clients. An earlier release kept the outputs of `Report` and `report` side by side. A minute after the upgrade, the first was dropped as replaced.

## The cause

The fix of [V3](V3.md) made the two one name, and the keeper drops every output that has lost its name.

## The fix

An output whose name is held in another case stays until it expires, and can be fetched by its job's id.

## What it cost

Such an output takes room for 30 days, also if both jobs came after the upgrade.

## The test

`decide_test.go` in `storage/keep` has the case. The tester's script needs an earlier release's binary, so it is not in `check/bugs`.
