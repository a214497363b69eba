# C14: One copy that is cut short stops a file's repair for good, and leaves it on one node

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/operators.md: a file that is "down to one node" is copied "within seconds"; promise 23. A node restarts with a split that has lost its end, and another has lost its copy. The lead takes the file's size from the first holder by name. Every copy is then ordered with that wrong size, and fails its hash, also after the bad copy has been dropped. After a minute, 54 copies had failed and one sound copy was left. That lasts until the lead changes, and by reading a drain of that node hangs. A short file may lie unseen for the two weeks of a scrub, so any lost node in that time is enough. A changed byte is repaired.

Cause: replica/audit.go:277 takes `copies[0].File`, and replica/repair.go:122 never corrects the entry. Fix: have holders whose sizes differ verify the file, and forget the entry's size after a failed copy; or let a copy take its size from its source.

Evidence: reproduced 2 of 2 times with C14_short_copy_stops_repair.py.

## The fix

The lead takes the size that most copies have, or else the largest. After any copy or trim that fails it lists the owner again, and corrects the size.
The failed try has had the sources check their copies, so the bad one is no longer listed.

## What it cost

One more listing of an owner after a failed copy.

## The test

`TestACopyOfTheWrongSizeDoesNotStopTheRepair`, in `internal/decide/replica`, for a copy that is too short and one that is too long. It was seen to fail without the fix.

## Attempts to break it

An independent reader restarted two of a split's three holders at once, at a site of four nodes, so that the sound size was in the minority: with both copies cut to one length, both made longer, and one empty beside one longer.
Each time three sound copies were back within ten seconds.
