# M3541: A member that returns is sent what it missed many times over

Kind: crash or hang
Status: fixed

## How it showed, and its cause

On two seeds of three, the last loads of `short-days` ended 43 and 18 s late, and the day's slices were suspected. But those two seeds kill a node that holds a member of the ledger
on that day, and the third kills one that does not. With loads alone, and no job or slice, such a kill of 10 s made its site's loads up to 18 s late.
This is the stall that [M1920](M1920.md) left untraced.

Raft looks for a returned member's place by sending it the next message, and sends that again at each heartbeat until the member answers. Every read of the ledger causes a heartbeat.
Etcd's messages hold up to 1 MiB, so each was all that the member had missed. The copies queued on the link ahead of the answer that would have ended them.
The member took 11 s to catch up. Meanwhile its successor's snapshot shared that link, and its node read whole tables from another site.

## The fix

A message holds at most 16 KiB of the log. Etcd has no setting for that, so braid sets Raft's field before the server starts. Once a member has answered,
512 messages may be on their way, which is 40 MB/s at a round trip of 200 ms. [The journal](../chains.md#late-loads) has the effect on loads.

## What is left

A successor's snapshot still begins after 5 s, and shares the link until the old member has caught up. A wiped member needs its snapshot in any case.

## The test

`TestAMemberThatReturnsIsSentWhatItMissedAboutOnce` counts the bytes for 410 kB of missed records: 0.56 MB with the fix, and 10.6 MB without.
