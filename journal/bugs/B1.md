# B1: A node is removed on the word of a rotten copy, and the last sound copy of the input goes with it

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/independent-check.md (seed 4102: "a copy that has rotted unseen still counts") and promise 31, whose check destroys no disk during `remove`.
Promise 31 says "Removing what is drained loses no copy". The journal admits the hole for outputs only, but it is open for input too.
At a site of two nodes, one disk rots. `drain` of the other node ends, `remove` exits with 0, and the table is gone: "every copy of split … is gone".
One bad disk and one routine command are enough at two nodes; larger sites need two bad copies, since the drain makes a new one from a sound source.
The scrub takes two weeks, so rot is normally unseen. The cause is that `replica.Health` (internal/decide/replica/replica.go:297) counts holders from listings, and
`nodeObstacles` (internal/serve/membership/obstacles.go:91) believes it. Have the nodes that stay read back each file of the draining node once, as trimming and heirs already do.
Reproduced 2 of 2 times with B1_node_removed_on_a_rotten_copy.py.

## The fix

A node leaves only on proof (`membership/files.go`, `proof.go`). Its site's lead goes through every load and output that the ledger names there, replaced and pinned rows included.
Each file that the node has, or has set aside, must be read back by as many staying nodes as should keep it. A rotten copy is thereby found and replaced, and a later check passes.
The reading goes on in the background. What was read stops counting when its reader restarts or begins to drain, or the drain is undone. A removal has all of it read again,
unless that would take over a minute, and `braid remove` waits for that.

## What it cost

A drain reads the other copies of the node's files once, at full speed, and a short one twice. After a reading of over a minute, a copy that rots before the removal is not noticed;
no order of reading can rule that out, since the first file is read long before the last.

## The test

`TestANodeIsNotRemovedOnTheWordOfARottenCopy` and `TestWhenWhatHasBeenReadIsReadAgain`, in `internal/serve/membership`. Both were seen to fail without the fix.

## Attempts to break it

An independent reader went through the proof for races, and broke it three times: [M25](M25.md), and the two holes of [M26](M26.md), which also ends the exception for long readings above.
