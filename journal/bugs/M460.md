# M460: A load is given up while its site still keeps the notice of its success

Kind: broken promise
Status: fixed

## How it showed, and its cause

The tester who found [M382](M382.md) saw 181 loads given up although every command had exited 0, and a job that said "site d gave up a load".
A command that has ended renews nothing. If the notice of its success waited in the outbox for a minute, the site's lead took the loader for dead. A test shows that cause; the logs of that run were not searched for others.

## The fix

The lead gives up no load of a table for which its site keeps notices. Jobs and seals wait for those notices anyway.

## What it cost

A load that really was killed is given up only once its table's notices have been delivered.

## The test

`TestALoadIsNotGivenUpWhileItsSiteKeepsTheNoticeOfItsSuccess` in `internal/storage/keep`, which was seen to fail without the fix.

## Attempts to break it

An independent tester read the change, and did not bring about an open load whose success was still kept. On real processes, a load that was killed at a cut-off site held its table's jobs until `forgo`, and 72 paused loaders were still given up.
