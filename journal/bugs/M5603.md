# M5603: After restarts, lasting shippers crowd onto one node and stay there.

Kind: other promise
Status: open

## Who found it

The tester of a large site, at a97ca6ca.

## How it showed

Other promise. Plain use: restarting nodes one at a time. Or one ordinary fault: a site's power cut. docs/configuration.md has a profile name 16 nodes, which journal/handshake-storm.md did to spread the loaders. The manual promises no speed.

After the whole site's restart, 466 of 804 shippers were on a/21, and still were two minutes later. That machine was saturated, and its loads took 15 to 20 s while the others' took 1. The site confirmed 55 to 65 loads a second instead of 80.
In the script, twelve followers are spread over four nodes. After a restart of each node in turn, all twelve are on one. It repeated 2 times in 2. A `braid load` from cron is not affected, since it draws its node anew.

## The cause

`Client.try` (`client/client.go`) moves to the next address only after a failure, and never moves again. So all end at the node that answered first.

## The fix

None yet. The finder proposed this. Draw a node again every minute or so, and after a failure draw one at random. That would also have spared M5602's clients their five slow neighbours.

## The test

`check/bugs/M5603_shippers_crowd_onto_one_node_after_restarts.py`.
