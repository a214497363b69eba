# M5603: After restarts, lasting shippers crowd onto one node and stay there.

Kind: other promise
Status: fixed

## Who found it

The tester of a large site, at a97ca6ca.

## How it showed

Other promise. Plain use: restarting nodes one at a time. Or one ordinary fault: a site's power cut. docs/configuration.md has a profile name 16 nodes, which journal/handshake-storm.md did to spread the loaders. The manual promises no speed.

After the whole site's restart, 466 of 804 shippers were on a/21, and still were two minutes later. That machine was saturated, and its loads took 15 to 20 s while the others' took 1. The site confirmed 55 to 65 loads a second instead of 80.
In the script, twelve followers are spread over four nodes. After a restart of each node in turn, all twelve are on one. It repeated 2 times in 2. A `braid load` from cron is not affected, since it draws its node anew.

## The cause

`Client.try` (`client/client.go`) moves to the next address only after a failure, and never moves again. So all end at the node that answered first.

## The fix

Each client shuffles the profile's addresses, so those of a failed node scatter. One that has left its first node shakes hands with that about every 30 s, beside its calls, and returns once that succeeds.
The pause doubles, up to 16 minutes, each time that the node fails it again soon after, since a slow node still shakes hands.

The finder proposed drawing a node anew every minute. With one node down, that would have had some clients wait for it in every minute.

It costs one handshake in 30 s for each client that is away from its node and makes calls.

## The test

`TestAClientReturnsToItsFirstNodeOnceThatIsBack`, and `check/bugs/M5603_shippers_crowd_onto_one_node_after_restarts.py`.
