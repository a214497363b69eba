# C11: When a file's name under `scratch/` goes, braid deletes its sound, synced copy

Kind: lost data
Status: open

## How it showed, and its cause

As reported at 99beb76.

docs/architecture.md, rule 6: a copy is "deleted only when the ledger says that each [owner] is dead"; scratch may be lost at any time. Every file is read through a hard link in `store/scratch`, so that folder looks as large as the whole store. An operator who is short of disk empties it on a site's running nodes. All of `kept/` is still sound, but within seconds the scrub deletes it, on all three nodes, and the site's input is gone. With the nodes stopped the same act is harmless. By reading, one read that gives EIO also deletes the file, so a hiccup of shared storage can take all copies.

Cause: store/verify.go:123 and :158 judge the reader's name, and remove the kept one. Fix: before condemning a durable file, check it under its kept names, and link it again. Move a copy that cannot be read aside until another has been made.

Evidence: reproduced 2 of 2 times with C11_sound_copy_is_deleted_with_its_scratch_name.py.
