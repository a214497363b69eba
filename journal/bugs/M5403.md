# M5403: A node cannot be drained or removed while its site goes on loading, and the message advises `--force`.

Kind: crash or hang
Status: fixed

## Who found it

The tester of the operator's procedures, at a97ca6ca.

## How it showed

Crash or hang. Plain use: the site takes 20 or more loads a minute into one table, as with followers or many shippers. "A drain moves files, votes and duties elsewhere while jobs continue" (docs/maintenance.md). The manual asks for loaders to be stopped only when a whole site is retired.

A healthy site of four nodes takes about two small loads a second. `braid drain a/1` may end, if its first check comes just after the site's one pause. From then on every `braid remove a/1` is refused and every `braid drain a/1` waits, here for 100 s and 260 loads. Both say "it may have the last sound copy of files of table t ... if they are lost, heal or drop them, or use --force". No copy is missing, and the doctor passes. Once the loaders stop, both commands succeed at once. It showed in four runs, at sites of two, four and seven nodes. A node did leave when its removal came within a second of that pause, before the next load. On real data the read-back takes minutes, so it should always show (inferred). journal/rough-edges.md has a line that may be this bug, without a reproduction. It says to repeat the removal, which does not help.

## The cause

`checkLoad` in serve/membership/files.go. A confirmed load in the site's log has its position in `Since`, so `LoadsKeptHere` does not call it open. Its fate is `Alive`, since the ledger does not have it yet. That matches no case, and `default` fails the claim. A build with a print there showed it. The site is paused only once for each drain, so a busy site always has such loads.

## The fix

A confirmed load that jobs read in the site's log has its files read back from its own list, as a published one has. So has a load that the ledger has dropped and that a job's cut still reads.
It costs nothing new.

## The test

`TestWhatALeavingNodeHasIsReadBackWhateverItsLeadLists` in serve/membership, and
`check/bugs/M5403_node_cannot_be_retired_while_its_site_loads.py`.
