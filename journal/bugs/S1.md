# S1: A burst of connections stops the ledger until its nodes are restarted

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. Two of three nodes ran out of descriptors for six seconds, said that their logs were missing, and never voted again.
Etcd's `wal.Exist` takes a folder that it cannot list for an empty one, and an old disk is final. Strangers could take every descriptor, since 4,096 handshakes were allowed whatever the limit.

## The fix

Only a listing without a log proves it lost, and after any other error the member tries again. Handshakes, and connections without credentials, may each take at most a quarter of the limit on open files.

## What it cost

Under a limit of 4,096 open files, a node allows 1,024 handshakes at once.

## The test

`TestAMemberWaitsForAFileThatCannotBeReadAndKeepsItsSeat` and `TestStrangersCannotTakeAllOfANodesDescriptors`.
`check/bugs/S1_burst_of_connections_stops_the_ledger_for_good.py` plays it on real processes.
