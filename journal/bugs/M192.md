# M192: Users who come and go starve a job that stays

Kind: broken promise
Status: fixed

## How it showed, and its cause

The fix of [M191](M191.md) caused it. In 12 of 150 random mixes on one to eight slots, with jobs of up to 30 users that came and went, a job did not finish three tasks in an hour.
The neglected jobs' quota goes to the pool that had it longest ago. A pool is forgotten when its last job ends, and a new one counted as never served, so it went before every pool that had had one turn.

## The fix

A new pool joins the round at the back, as of its job's arrival (`advance` in `lead/schedule/shares.go`).

## What it cost

Nothing.

## The test

`TestUsersWhoComeAndGoDoNotUseUpTheTurnsOfOneWhoStays`: three brief tasks take 48 s, and had not ended after 15 minutes without the fix.
In 400 of the random mixes, half of them with nodes that evict every paused task, the slowest job then took 12 minutes.

## Attempts to break it

100 new random mixes were run on one to four slots, with up to 31 users who leave and come back, tasks of up to a minute, nodes that evict or do not, and a victim that arrives at any point of the stream.
Its three tasks took at most 6.4 minutes. With the fix undone, at least seven of the mixes starved it for an hour.
