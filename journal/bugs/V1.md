# V1: `HTTP_PROXY` in a node's environment stops the ledger

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. Three sites restarted with `HTTP_PROXY` set, and no member served. The member had its node's environment, and etcd obeys that variable even for Unix sockets.

## The fix

`running.Child` starts all of a node's children, which are the member, the tasks and the sandboxes. It runs the node's own image, with only the variables that its caller gives.

## What it cost

Variables such as `GOMAXPROCS` no longer reach the member. Nor do the node's secrets.

## The test

`TestAMemberHasNoneOfItsNodesEnvironment`.
`check/bugs/V1_proxy_variable_stops_the_ledger.py` plays it on real processes.
