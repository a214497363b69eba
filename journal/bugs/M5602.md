# M5602: A node stays with a slow voter of its site's log, so loads fail while the log is well.

Kind: other promise
Status: open

## Who found it

The tester of a large site, at a97ca6ca.

## How it showed

Other promise. One ordinary fault: one slow disk. docs/ledger.md says that the site cannot load "while most are down", and docs/maintenance.md that a node whose disk hangs takes itself out of service within about a minute. Here one of five voters was slow, and none was down.

The log's leader got a disk with 40 operations a second. Within 20 s the log was fast again, and most loads took 0.6 s. But nine of the profile's 16 nodes used that voter, and none of them left it. One logged about 1,000 calls without an answer.
93 loads failed with "the log of site a did not answer; most of its voters must be up", and 88 of those failures "could not be recorded". A client waits 15 s at each node, and five neighbours in the profile used that voter. Jobs on the table waited for 80 s.
A voter that is short of CPU has the same effect: during M5600, loads took up to 74 s, and the three nodes that used that voter had nearly all the timeouts but for its own.

The script delays one follower's syncs by 0.6 s. A load through a node that uses it exits with 5 after a minute, and one through another node takes 2 to 7 s. It repeated 4 times in 4.

## The cause

`finder.look` and `good` (`internal/ledger/voter/finder.go`) keep a member for as long as it answers a greeting and does not call itself slow. It does that only after three marks in a row have each taken 1.5 s (`tenure.go`). Timeouts in `kv.Store.Try` never count against it.
By reading, the same code picks the ledger's member. So this may be why four loads failed on 250 machines (journal/warehouse-at-size-again.md), and why a site stays with its learner after a long cut. Neither is shown.

## The fix

None yet. The finder proposed this. Judge a member by the answers that the node gets. After a few timeouts, try another, and leave the first alone for a while.

## The test

`check/bugs/M5602_node_stays_with_a_slow_member_of_the_sites_log.py`.
