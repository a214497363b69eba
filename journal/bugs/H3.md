# H3: One node with a read-only or failing disk hangs jobs for ever, and the doctor finds nothing

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

The brief has nodes fail "during every run", and check/promises.md 20 and 21 have jobs go on through that. When a node's disk fails every write (ext4's `errors=remount-ro`) and its process lives, jobs hang, though four other nodes of the site are sound and have all the input.
`braid doctor` exits with 0. Killing the node frees the job at once. At a site of three nodes, each node in turn hung jobs. A gateway that had run out of descriptors hung them too. With 1,000 disks this is routine.
Cause: `faultOf` (site/task.go:73) calls EROFS, EIO and EMFILE `Lost`, which is tried again for ever; only `Full` makes the lead spare a node. So the node stays a link's carrier (lead/schedule/links.go:51), where every send first
fetches to its own disk; and `Receiver` (lead/repair.go:71) picks it again for a part's second copy, since that lot is by hash.
Fix: treat any local failure to write as `Full` does (spare the node, and have it report no free space while a test write fails), and let the doctor name it.
Evidence: reproduced with H3_read_only_disk.py. Classing EROFS as `Full` is enough to pass it.

## The fix

See [H12](H12.md). A node whose disk fails or hangs stands aside.

## What it cost

See there.

## The test

Those of H12. The reproduction printed BUG before, and is right now.

## Attempts to break it

An independent reader made every sync fail with an input/output error, under loads and queries: at a site's lead for 30 s, and at all six nodes for 15 s. The lead stood aside after 8 s and returned when it was well.
When all failed, none stood aside. No command failed, and every acknowledged load was there once. [M188](M188.md) has a run with such faults at random.
