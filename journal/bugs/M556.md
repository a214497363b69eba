# M556: A node that has just started gives loaders the time without asking its site

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who tried to fix [M394](M394.md) found it by recording which nodes had answered each loader. The site's time ([M391](M391.md)) was kept by the first five nodes that the asking node knew to be alive.
A node that has just started knows none but itself, so it went by its own clock although the others were up and knew a later time. At a site of seven nodes, the five also changed while one restarted, so that two loaders could be answered by different nodes.
With a wrong clock at a site that is cut off, either lets a success make good a later load that failed.

## The fix

A node stays one of the five until the asking node has known it to be away for 30 s, and is called even if it does not seem alive (`Outbox.timekeepers`).

## What it cost

For 30 s after a node has died, or after the asking node has started, dead nodes count among the five. If they are half or more of those and do not refuse the connection, as when one machine of two is off, each of a load's four rounds waits for its full second.
[M590](M590.md) has since cut that to 100 ms for nodes that were seen to go down. No format or protocol has changed.

## The test

`TestANodeThatHasJustStartedAsksTheOthersForTheTime` in `internal/storage/outbox`, seen to fail without the fix. It was not played on real processes. The site of seven has no test of its own; M394 gives the counts before and after.

## Attempts to break it

An independent tester restarted one of a site's three real nodes and loaded through it at once, three times; each time all three had the same time on disk. With one of two nodes paused, loads took 4.3 s in place of 0.3 s for half a minute.
A loader that is killed in the first two of those seconds leaves no sign, so a job finishes without its rows (M590). Wrong clocks were not tried.
