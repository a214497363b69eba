# M3260: A node that was down when a load failed is never told of it, and later says that no load has failed

Kind: wrong answer
Status: fixed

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

## The fix

The outbox is gone. A failure is a write to [the site's log](../site-ingest.md), and a site answers a job only through that log's leader. So a node that has missed the write, or has lost its disk, cannot answer for its site.

## The test

The reproduction's failing load now brings a new column, since a plain load no longer needs the ledger.
