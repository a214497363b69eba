# M71: One node that can dial no neighbour but its lead can hang a job

Kind: crash or hang
Status: open, a race

## How it showed, and its cause

This is the fault of [I3](I3.md) turned round. The node's port is open and it hears its lead, so none of its checks fails, but it can fetch no file from the other nodes.
In two of ten fresh clusters the first job then waited for as long as it was watched, up to a minute, with "0 of 1 groups are done" in its last stage. Killing that node ended the wait, the one time that it was tried.

The cause is not established. One guess is that the node carried the site's link: a send always runs on the link's carrier (`startSends`), which must first fetch the file, and `chooseCarriers` keeps a carrier whose sends fail.

## What was tried

No fix yet. One would be to give a link to another gateway once its carrier has failed to fetch files that live nodes hold.
