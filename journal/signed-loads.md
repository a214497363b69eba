# A node cannot load as another site

**Problem.** The API made a load the site's of the node that took it. But every node is a client of the ledger, and could write a load in
any site's name. The documents said so under *Limits*, and the claim was still asked for. These options were weighed by reasoning; only
the last was built.

| Option | Why not, or why |
|---|---|
| etcd's own users and key ranges, a role for each site | One write changes a table's head, which all sites share, and its load. And seven nodes are voters: they apply the log, and need no door |
| Check each write at the member, by the caller's certificate | The same hole, for a voter or anyone who speaks etcd's peer protocol. Every change would also be written twice, once to make it and once to judge it |
| **Sign the record, and check it where it is read** | Holds against a voter too. It cannot stop a deletion, and neither could the others |

The node that commits a load signs its key in the ledger, its site, and the hashes of its two lists. The key is in it so that a copy
cannot count twice. The check is in `Ledger.Splits` and `Sources`, since nobody can use a load without them.

**Fail, do not skip.** Hiding forged loads from the table would keep jobs running. But then a mistake in the check, or one changed byte of a
true signature, would silently take rows out of answers. So the job fails and names the load, and so does the doctor.

**The signature alone was worth nothing.** I listed how else a node could get the other site to sign, and found six ways:

| Way round | Closed by |
|---|---|
| Write an administrator into the ledger, and use the API | A user's record needs the authority's *warrant*. A signer gives one only for an administrator's token, which it checks itself |
| Ask a signer for a join token, and become a node of that site | The same check |
| Write itself into the list of signers, and be shown that token | Signers warrant their own records |
| Use its own site's loader's token, which it sees every night | The role `load` is bound to a site |
| Write an attachment, and let the site's lead list it | Attachments are signed like loads |
| Drain itself into the other site | The heir commits the move, and only with a warrant |

`TestANodesKeyCannotLoadAsAnotherSite` tries each with a real node's key, against running nodes. Someone else then found
[two more](attacks.md#a-second-attack), both through the table's head, which nobody signs.

**The price.** A load's record has about 500 bytes more: a certificate, so that it can be checked after its node has gone, and the
proof. A node checks each once. Adding a user or naming an heir now needs a signer up; revoking and removing do not.

**What is left** is in [security.md](../docs/security.md#limits). The largest part is that a relay merges pieces, so any site can spoil any
answer. Closing that would give up merging on the way.
