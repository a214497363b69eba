# Power cuts, and a first set-up on separate machines

Commit `2c8ddb4`, on nine virtual machines of 2 cores (three sites of three) and one for the client. 3.4 core-hours.

## Setting up from the guide

The cluster was made from `docs/operators.md` alone: init, eight joins (three of them private), a second signer, users, three
loads, jobs, draining and removing a node (6 s), joining its machine again, and at last draining a site into another (34 s,
with about 1,000 outputs). Counts and an output were the same afterwards. No command gave a wrong result. These were the stumbles:

| Stumble | Fix |
|---|---|
| The guide says "as root" and then uses `sudo`, which the machines lacked | `runuser` |
| Moving the profile failed, because `~/.config/braid` did not exist | the guide gives the command |
| Every new voter logged an etcd *error* about its storage version, which is harmless | that line is dropped |
| The guide let one think that `braid invite` lasts a day, like `init`'s line; it is an hour | said |
| The printed join line names another site's node, which a private node cannot use | said |
| Nothing told how to use a removed machine again | a row under Upkeep |

Not tried: the machines ran no systemd, so the unit has only passed `systemd-analyze verify`. No firewall stood behind `--private`.
Both were [tried later](behind-firewalls.md).

## The power cuts

**Problem.** Killing processes keeps the page cache, so the lab cannot see a missing fsync. These machines can drop all writes
that were not synced. Both the data folder and `/etc/braid` lay on that disk.

**How to hit the moment of success.** A cut cannot be fired by the client, only scheduled. So `bench/power.py` keeps six jobs in
flight, about eight successes a second, with outputs of 200 to 200,000 rows. Each machine delayed its packets by 10 ms.
All nine lost power every 18 s, within 39 to 133 ms of each other.

**How not to be fooled by repair.** A lost copy would be restored within seconds. So each machine hashes its kept files after the
cut and *before* its node starts. Every part of every job that the client had heard of must be whole on two nodes at each of two sites.
A success that was lost and then earned again would hide too, so each job's record, with its time of ending, must be unchanged at the end.

| Cut | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| ms from the last success to the first machine's cut | 4 | 31 | 164 | -15 | 76 | -45 | -2 | 134 | 109 | 363 |
| successes in the last second | 9 | 7 | 5 | 9 | 9 | 10 | 8 | 9 | 9 | 7 |
| seconds until the next success (1 s of it without power) | 3.0 | 2.6 | 2.7 | 4.0 | 3.9 | 4.4 | 4.5 | 2.9 | 4.1 | 3.1 |

A negative figure is a success that was heard while machines were already going down. Clocks agree only to tens of milliseconds.

**Result.** `jobs=1029 bad=0`, at the first try: no copy missing, no record changed, every answer equal to DuckDB's, and the ledger back
by itself each time. The cuts were real: each machine also appended to an unsynced file on that disk, and not one of its lines survived.

**Limits.** On these disks any fsync also saves all earlier creates and renames, so a missing fsync of a *folder* would not show.
No half-written block was tried.

## Wrong clocks

The lab cannot give a process its own wall clock, so this was done by hand on three machines, one a site (`d0b2e2d`). Two joined with
their clocks 7 minutes ahead and behind, and both then jumped by 14 minutes every 15 s. For 55 s a rollup with a deadline of one minute was
submitted at each site in turn: 123 jobs, each byte for byte equal to DuckDB's CSV. The first outputs were still whole at the end, a reused name
went to the later job whichever site's clock was ahead, and `braid doctor` named both clocks. No other fault was injected meanwhile.

## Cuts in the middle of setting up

`check/bugs/K1_power_cuts.py --setup` slows each sync down, so that a cut falls between two of them. With three sites of one node it made 8 cuts within `init`, 10 within `join`, 8 within `restore`, 3 within a start that
renews a certificate, and 12 within the start of a voter that had missed more writes than the log keeps. Only `init` could not be run again ([M174](bugs/M174.md)); with that fixed, nothing was lost and the doctor was content.
CI plays the script's short form, of four cuts under load.
