# M734: A page that leads back to itself makes a running member of the ledger use up memory

Kind: crash or hang
Status: open

## How it showed, and its cause

The engineer who followed up a lead from [M561](M561.md) found it. One pointer in a running member's database was changed to lead to its own page. At the next scrub, bbolt went round that circle and collected entries without end.
The member had 3 GB when it was killed by hand. Left alone, it would grow until the system ends it, and the node's tasks are ended first. No wrong record is served by that read, since it never returns.

## The fix

There is none yet. M561's check needs a database that does not change, and a read by etcd can meet the page before any check does. A limit on the scrub's entries misses a circle through a branch's first child, in which bbolt gives no entry at all.
A limit on the member's memory would cover every case. But nothing bounds what a sound member needs, and a limit that is too low would end all members at once, so it was not built.

## What it cost

Nothing has changed.

## The test

`check/bugs/testdata/internal/ledger/voter/bug_M734_test.go` kills the member at 1 GiB, and is expected to fail. It did in four runs of four.
