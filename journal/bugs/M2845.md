# M2845: A removed node whose certificate has expired never exits, though it is told that it was removed

Kind: other promise
Status: fixed

## Who found it

The tester of the operator's tools found it on real processes at a81cffc7.

## How it showed

A node was removed while it was down, and was started again after its certificate had expired. Its peers refused the renewal with "it has been removed from the cluster". The node logged that as a warning, logged that it led its site, and went on asking. With a valid certificate the same node exits with code 3, which is the control. The script showed it in every run. No wrong answer was seen to follow.

## The promise

docs/maintenance.md says: "A removed node exits with code 3. One that was down does so as soon as it reaches a node that knows."

## The cause

A node learns of its removal only over the mesh, which an expired certificate cannot enter. `keepRenewed` in `internal/serve/membership/renew.go` treats the final refusal from `checkRenewable` as it does any passing failure.

## The fix

A node that gets that refusal, from a peer whose certificate it has verified, enacts its own removal. It then exits with 3, and does not start again.

## What it cost

Nothing.

## The test

`check/bugs/M2845_removed_node_with_an_expired_certificate_never_exits.py`.
