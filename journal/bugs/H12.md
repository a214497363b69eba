# H12: One node whose disk stops answering hangs every job of its site

Kind: crash or hang
Status: open

## How it showed, and its cause

As reported at 99beb76.

The same promise as H3, and a disk's other common way to die. With one node of five on a frozen file system, 24 of 24 small jobs had not ended after 75 s, and `braid doctor` exited with 0. They ended when it was thawed.
A whole node that is paused is dropped within seconds; this one answers heartbeats, so it is not. In other runs, with the disk of a gateway that carried no link, one job in three hung or none did.
Cause: only tasks that compute are raced. A `Send` (lead/propose.go, "Sends cannot race"), a `Copy` (`repairs.running`, lead/repair.go) and a `Confirm` have no deadline, and the node stays a link's carrier.
By reading, `deal.push` and `Service.copyFrom` wait in the same way, so loads and downloads hang too.
Fix, which mends H3 and H14 as well: each node writes and syncs a small file every few seconds, and leaves its site (or exits) while that fails or takes over some 20 s.
Evidence: reproduced with H12_hung_disk.py, which needs a loop device.
