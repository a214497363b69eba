# H14: A ledger member whose disk hangs stops its site, and is never replaced

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/ledger.md: the ledger "goes on without any two sites", and a silent member is replaced after 5 s. In a cluster of five sites, the disk under site b's member was frozen; nothing else was on it. The other four voters went on taking writes.
But every job with input at b waited "for b to begin mapping" until the thaw, and the doctor said "5 of 5 voters of the ledger serve". The ledger's real margin is then one less than the doctor claims.
Cause: a member is `Serving` and `Led` for as long as its child answers `Report` with a leader's id (ledger/voter/child.go, tenure.go), and a stuck etcd keeps its last one. So `finder.look` keeps b's nodes on it, and the steward sees nothing to replace.
Fix: call a member unfit when its mark has not been written, or its applied index has stood behind the leader's, for some seconds. `keepMarks` already writes twice a second.
Evidence: reproduced with H14_hung_ledger_disk.py, which needs a loop device.

## The fix

A member whose mark has been on its way to the disk for 15 s answers that it is unfit (`ledger/voter/tenure.go`). Its site's nodes then use another member, and the steward replaces it.

## What it cost

A disk that stalls for 15 s costs its member's seat, and a copy of the ledger for the new one.

## The test

`TestAMemberWhoseDiskHangsIsReplacedEvenIfItLeads` fails without the fix. The reproduction printed BUG before, and is right now.

## Attempts to break it

An independent reader delayed the syncs of one member's files by 8 s, after which the first query took 17 s and the rest under 2 s. A delay of 4 s at all of a site's nodes broke it: see [M188](M188.md), which is fixed.
