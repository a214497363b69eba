# K2: A power cut after `init`, or after the administrator renews their token, locks them out

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

check/promises.md, 36: "Nothing acknowledged is lost in a power cut." `braid init` syncs the keys, the configuration and the ledger, but not the
administrator's profile, which holds the only token. With ext4's default options, a cut 10 s later, after a confirmed load, leaves that profile
with 0 bytes. The node starts, but nobody can use it. `braid user add admin --out new.yaml` is worse, since it happens to a cluster full of data: the
ledger durably revokes the old token, and the new profile is gone. I found no documented way back in without a second administrator.
It is rare, as the cut must come within seconds.
Cause: `Profile.Write` (client/profile.go:69) is a plain `os.WriteFile`, used by internal/node/setup.go:46 and cmd/braid/user.go:58.
Fix: write profiles as `pki.WriteSecret` does. For a renewal, best draw the token and sync its profile before the old one is revoked.
Evidence: reproduced 3 of 3 times with K2_power_cut_locks_the_administrator_out.py; its control, with `sync`, passes.

## The fix

A profile is written under another name, synced and renamed, and its folder is synced, as is each folder that was made for it. `user add` saves the new profile before
it asks the cluster, and keeps it unless the cluster has refused. If the answer to a renewal of one's own token is lost, it tries the new token.

## What it cost

A few syncs in `init` and `user add`.

## The test

`TestANewTokenIsKeptIfTheOldOneMayHaveBeenRevoked`, which failed without the fix. Only the reproduction can cut the power, and it failed too.

## Attempts to break it

An independent reader renewed the administrator's token onto a full disk, which failed and left the old token working, and while one of two sites was dark, which kept the new profile. A cut in the middle of `init` is [M174](M174.md).
