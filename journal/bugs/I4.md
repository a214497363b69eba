# I4: A gateway that loses its route keeps the link that it carries

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Promise 21, and docs/operators.md: "the nodes choose ... who carries its links". One of four gateways loses its route to the other site. It reports its link as down and goes on carrying it, although the other three could.
In a cluster of two sites every job then waits for ever with "no second site can be reached". With more sites the bytes go round by a third, at a cost, unless that node carries all of its site's links, which is I2.
journal/behind-firewalls.md leaves a gateway that was set up wrongly to the doctor; this one was sound until it failed.
Cause: `chooseCarriers` (internal/decide/lead/schedule/links.go:50) moves a link only from a carrier that has left or is full.
Fix: give a link that has been down for some seconds to the next gateway, in turn.
Evidence: reproduced 2 of 2 times with I4_carrier_without_a_route_keeps_its_link.py.

## The fix

See [I1](I1.md). A gateway that turns private loses its links.

## What it cost

See there.

## The test

That of I1. The reproduction printed BUG before, and is right now.

## Attempts to break it

In the runs of [I1](I1.md), two and then all three gateways of a site lost both of their routes at once, and queries still took at most 9 s. Nodes that all lose different routes are [M235](M235.md), now fixed.
