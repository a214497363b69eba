# M3260: A node that was down when a load failed is never told of it, and later says that no load has failed

Kind: wrong answer
Status: open, a race

## Who found it

The tester of the operator's tools, on real processes at dfaaaf3e. [M2847](M2847.md) names the gap, but as if the node could not have heard.

## How it showed

A site's fourth node is down when a load fails there, with the ledger out of reach. It starts again, and serves beside the three keepers. Then those go down, and the ledger returns.
After 30 s a job gives a sum of 1, where the files make 101, with exit code 0 and no warning. The control's load failed after the node's return, and holds jobs. No disk is lost.
By hand, a notice that began with one keeper got its other two copies later, and the fourth node got no pointer either.

## The promise

"While all of them are down, jobs on that table wait" (docs/waiting.md). A node that comes back catches up before it answers.

## The cause

Only `Outbox.Keep` (storage/outbox/outbox.go) calls `point`, once, for the nodes that are live then, and only if the notice has three copies at once. `spread` makes up copies, but sends no pointers.
By reading, a node that joins later, or whose disk is replaced, has none either.

## The proposed fix

While a notice is kept, send its pointer again to each node that comes up, and after `spread` has added a keeper.
Only the first keeper knows the others, and only until it restarts. So it may be simpler to pull: each node asks its site's nodes for `outbox.List` when it starts, and stores a pointer to those that name a table.

## Why it is open

No fix has been tried, for lack of time. The fix of [M3261](M3261.md) does not touch it, since the fourth node never has a pointer.
Sending the pointer again would help only until the first keeper restarts. A pulled pointer must not name fewer keepers than the notice has, or it could hold jobs for a node that died after the delivery.

The bug itself is no race. It is marked as one because its script shows it only if the job finishes before a deadline, which a slow machine can miss.
