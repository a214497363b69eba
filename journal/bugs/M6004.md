# M6004: One late line for an expired day stops a follower for good.

Kind: crash or hang
Status: fixed

## Who found it

The tester of a week's pipeline, at a97ca6ca.

## How it showed

Crash or hang. Plain use. docs/reloading.md: "Loads skip files that would expire at once."

A table keeps three days. One line arrives in the folder of an older day, as when rsyslog names folders by a message's time and a machine flushes an old queue. If the round has nothing else, the follower exits: "nothing is left to load: 1 of the files were passed over".
It keeps that batch, so it exits again at each restart, and loads none of today's rows until a person deletes its copy. It repeated 2 times in 2, and once by hand.
On a cluster of one node the line was loaded instead, and so was an expired file in a plain load. I did not trace that.

## The cause

`allPassedOver` in internal/ledger/tabledb/begin.go refuses a load of only expired files, and the follower takes each refusal as fatal.

## The fix

The site answers a follower's offer of only expired files with nothing to load (`allPassedOver`). No refusal ends a follower any more. See [the design](../following-by-ranges.md).

What it cost: nothing.

## The test

`check/bugs/M6004_follower_exits_on_a_late_line_for_an_expired_day.py`.
