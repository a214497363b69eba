# C20: A second `init`, as its own error advises, overwrites the cluster's authority key and the node's keys

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

On a machine that is set up, `braid init` says: "name a new file with --config". An operator who wants a trial cluster does so, in the same folder, with another data folder and profile. That exits with 0, and replaces `authority.key`, `authority.crt`, `node.key` and `node.crt`. The first node can never start again ("its certificate is that of t/1"). Without another signer or a saved key, no node can join or renew. By reading, `join` replaces the certificates too. A sibling, seen by hand: `--data` accepts a folder that has other things in it, and the node then deletes its `tmp` folder, with all that is in it, at each start.

Cause: node/setup.go:97 looks only for the file and the ledger's folder, but the keys have fixed names beside the file; node/node.go:118. Fix: refuse a folder whose certificate another configuration uses, and an unlabelled data folder that is not empty.

Evidence: reproduced 2 of 2 times with C20_second_init_overwrites_the_keys.py.

## The fix

`init` refuses a folder that has any key or certificate, and takes away its own if it fails. `join` refuses one that has another node's or another cluster's. Both
refuse a data folder that is not empty, and the advice now names a new *folder*. A node refuses to start in a folder that is not braid's and has files in `tmp`.

## What it cost

Nothing.

## The test

`TestSettingUpANodeOverwritesNoKey` and `TestAFolderWithOtherThingsInItIsNotTakenOver`. Both failed without the fix.

## Attempts to break it

An independent reader ran a second `init` in the same folder through a symbolic link and through `..`, and with the first node's data folder or key folder as its data folder. Each was refused, and no file of the first node changed.
`init` does not notice a `--profile` that names its own configuration or key. That spoils only the new, empty cluster.
