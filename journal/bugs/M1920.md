# M1920: A member's restart fills its site's links with uncompressed reads and a needless snapshot

Kind: crash or hang
Status: fixed

## How it showed, and its cause

In `short-days`, a day of 100 s took up to 219. Nearly all such days had a fault at a node that held a member of the ledger.
Loads alone showed it again, on links of 0.75 to 6 Mbps with about 1,500 loads in the ledger. A member's node was killed for 10 s, and its site's loads took 32 to 34 s in place of 3. Two things filled the links:

- The site's other node turned to another site's member, and read 4.3 MB in 22 s. Only the connections between members were compressed, though loads' records shrink fivefold.
- After 5 s the leader began a successor, and sent it a snapshot of 16 MB. That went on for 30 s after the node was back, since a surplus learner was removed only once it had caught up.

## The fix

A client's connection to another site's member is compressed. A learner that is not needed is removed at once, if every member that stays is serving.
The price is that a node which keeps failing is replaced only once it stays away for a whole snapshot. It votes whenever it is up.

## What is left

**The stall itself is not mended.** In the same trial, the reads took 1.4 MB, the successor was removed after 15 s in place of 34, and the longest load took 21 s.
But the site's loads were slow for 41 s, against about 44 before. Each is one run, with another leader.

The leader's link to the site stayed full for 14 s after the removal, and carried 2 MB more. That is not traced. It may be the snapshot's tail in the proxy's and the sockets' buffers,
or entries that Raft sends again at each heartbeat while it looks for the returned member's place. Counting the bytes of each of the proxy's routes would tell which.
A wiped member needs its snapshot in any case.

## The test

`TestReadsFromAnotherSitesMemberAreCompressed` counts the bytes, and `TestSeating` has the learner whose voter is back. Each fails without its half of the fix.
