# M3263: For 30 s after a notice's three keepers go down, jobs do not wait for a site's first load of a table, though the site is in reach and knows of it

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's tools, on real processes at dfaaaf3e.

## How it showed

At a site of four nodes, the site's first load of a table fails while the ledger is out of reach. The three keepers are killed, and the ledger returns.
The fourth node is up, has the pointer, and logs "jobs wait for a load that only absent nodes know of". A job elsewhere gives a sum of 1, where the files make 101, with exit code 0 and no warning.
The control's table, of which the site has rows, holds jobs. It showed in every run. No disk is lost.

## The promise

"While all of them are down, jobs on that table wait" (docs/waiting.md). That page and [M2352](M2352.md) excuse only a site that is unreachable. This one answers.

## The cause

`askNodes` (storage/outbox/outbox.go) throws away what it has learnt when it fails with "3 of its nodes have just stopped answering", or with "has just started, and waits up to 30s".
`attempt.ask` (run/driver/owed.go) makes a site a `debtor` only on `ErrKept`. So the site stays a `stranger`, and is given up after `strangerPatience`, which is 3 s.
By reading, the same holds at a large site if any three nodes have just gone down, even while the notice's keepers are up.

## The fix

When a site cannot answer, `Ask` calls it again with `false` in the existing request, and gets the tables that its last survey found. If one is the job's, the error is `ErrKept`, and the site becomes a debtor.
An earlier release ignores the argument, and fails as before. To wait for every stranger that says "not yet" would hold all jobs for 30 s whenever three nodes of any site go down.

## What it cost

A site that answers "not yet" is asked a second question. A stranger is still given up after 3 s if its survey takes longer, or if it has not yet noticed that the keepers are down.

## The test

`TestASiteThatCannotRuleANoticeOutStillTellsOfOneThatItKnows` fails without the fix. The tester's script was replayed by hand.
