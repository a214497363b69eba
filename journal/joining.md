# Joining and leaving

These were decided by reasoning about failures. The options that lost were not built.

**Where the authority's key lives.** On every node, or in the ledger, any stolen disk would mint identities for ever, and
removing a node would mean nothing. A key for each site has the same fault inside the site. So it is a file on the one or two
nodes that the operator chooses. The price is that joins need one of them up. Certificates last a year and renew after four
months, so a signer can be away for eight.

**What a token is.** A record in the ledger could be revoked, but `braid init` must print a token before any ledger runs. So a
token is its site and expiry, sealed by the authority's key, with the authority's hash as a pin. It cannot be revoked, and so
lasts a week at most.

**How a removal reaches 1,000 nodes.** If each node watched the ledger, the lock-out would fail exactly when the ledger is out
of reach, and a restarted node would accept anyone until it had caught up. So the ledger records a decree, and the mesh's
gossip spreads it and keeps it on each disk. A removal beats every other decree, so no order is needed, and a name is never reused.

**What draining does.** It adds no mover of its own. A draining node's copies stop counting, and the usual repair makes more;
the same goes for a site's outputs and the ledger's seats. `braid remove` only checks that they have finished, by asking [who holds the copies now](independent-check.md#seed-4102-an-output-lost-with-a-retired-site).

Input was the exception, since it never leaves its site. My first version refused to remove a site with rows. But a partition
can only be dropped at all sites at once, so that left no way out without losing data. Now the operator may name an heir. Each
load is copied there under a new id, and one ledger write swaps the two, so every version of the table has each row once and
running jobs keep the old copy.

**That lost input once.** The swap waited until the heir's lead listed enough holders of each split. The independent check spoilt
one of the heir's two disks during a drain (seed 2106), and four splits were gone for good. The lead's list is by hash: it counted the
spoilt copy, and one that was held for another owner, such as an abandoned try of the same move. Publishing had always
read its parts back (rule 5); this path had been written without that. Now the heir's nodes read each split from disk and
sync a hold for the new load, just before the swap, and a node that is down no longer lowers the number that must.

**Then it was slow under faults.** In two runs of the check (seeds 1800 and 1802, on a crowded machine) a drain passed its limit of 90 s, while the heir
lost up to ten disks. The loads were moved in rounds, and one that had failed waited for the round's slowest, once for 98 s. Now each goes by itself.
An outage of 20 s also used up a move's tries, and so threw away all that it had sent. Tries that find the heir away no longer count.

**Wrong guess:** that this was all. Seed 1802 failed again, at 128 s. The draining site had been away long enough for the heir to give the move up, as it gives up any load that is not renewed.
The site then went on for 67 s sending splits that the heir deleted. After a failed try it now asks the ledger whether the move still stands.

**Nor was that all.** In seed 1828 the heir had three nodes and lost 14 disks in 90 s. A split was sent to one node, and its other two copies were left to the lead's repair.
That waits about 4 s first, and then takes a move's files in turn with the 200 or so others of the lost disk, at some 30 a second on that machine. One split of 30 kB waited 16 s and 12 s
for a node that had come back, and the next disk was lost before most loads had three sound copies at once. Now the heir's lead copies a short split itself, eight at a time, with the loader's code.
What the swap demands is unchanged. The price is that these copies pass through the lead's node and are not throttled; that has not been measured on a large drain.

**Found by thinking the steps through, before any test:**

- Two nodes of a new site that both join before either starts would each lead it for ever. A join now returns the site's
  other new nodes.
- A job that began when there was one site could never publish once there were two. Drivers now start over when a lone site
  is joined or a site leaves. Only the second case has a test.
- A node that is locked out at once never hears why. Its open connections now last one second more.
