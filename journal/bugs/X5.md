# X5: Removed nodes that were down never stop, and after a restore they confirm loads

Kind: lost data
Status: fixed

## How it showed, and its cause

The tester of the operator's tools found it, at 571efa79. Two of three voters seemed lost, so the operator restored at the third and removed the two by force. They came back with the old ledger's quorum. A load there exited with 0, and its rows were in no table.

A removed node was refused with a bare TLS alert, so it learned neither of its removal nor of the restore. [M852](M852.md) met this state, and only slowed the dialling.

## The fix

A node that gets an alert on any connection calls the refuser again, with the one protocol that is open to removed nodes, and is told of all removals (`mesh/removals.go`). That works across versions. From then on it answers no request but that for its own removal, and a second later it exits with 3. [who-belongs.md](../who-belongs.md) has the options.

Old voters that can reach no node which knows of the restore still form a quorum. No protocol can prevent that, since to them it is an ordinary loss of a minority. That is why a restore begins with stopping every node.

## What it cost

A removed node's key can learn the names of the removed nodes and sites. A node that is refused for another reason, such as its clock, makes up to two more handshakes a second.

## The test

`TestNodesThatMissedTheirRemovalLearnItFromWhoeverRefusesThem` in `internal/mesh`, `TestARemovedNodeConfirmsNothing` in `internal/serve/service`, and `check/bugs/X5_*.py`.
