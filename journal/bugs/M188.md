# M188: A member of the ledger with a slow disk cuts its site off from the ledger

Kind: broken promise
Status: fixed

## How it showed, and its cause

An attack on [H14](H14.md). Each sync at one site of three was delayed by 4 s. A submission there took 40 s, queries had not ended after 70 s, and loads failed with "the ledger is out of reach", while the other two voters were well.
No mark took the 15 s that make a member unfit, so the site's nodes stayed with a member whose every answer came too late.

## The fix

A member says that it is slow once three marks in a row have each taken 1.5 s, and nodes then prefer any other (`ledger/voter/tenure.go`, `finder.go`). If all are slow, they stay with their own.
A leader that is slow or unfit hands the lead to a sound voter (`soundHeir` in `steward.go`). Before, it always counted itself as serving, and so was never replaced while its etcd ran.

## What it cost

A field in a member's answer, in wire version 7. Meanwhile that site's reads cross a link.

## The test

`TestASiteUsesAnothersMemberWhileItsOwnHasASlowDisk` fails without the fix, as does the leader's case of `TestAMemberWhoseDiskHangsIsReplacedEvenIfItLeads`.

## Attempts to break it

An independent reader delayed each sync by 2 s at each of three sites in turn, under loads and queries. The lead of the ledger moved away from each slow member, and nothing failed or took over 25 s.
Then, for three minutes, each of seven nodes had a sound, slow, hung or failing disk, drawn anew every 24 s. Three commands gave up while most voters were sick. Afterwards the doctor was content, and every acknowledged load was there once.
The test of a hung member could pass without any replacement, and [was replaced](../changed-tests/second-sick.md). With the fix undone, its test failed.
