# M2367: Whoever has the key of a node that was never removed can bring it back after its certificate has expired

Kind: security
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L23.
A node's folder is started 400 days later, beside the others. It gets a new certificate, and is a lead and a voter again. [M173](M173.md) allowed this so that a cluster which has been off for a year can start. `braid remove` does lock a node out.

## The fix

A signer renews another node's certificate that expired over a day ago only if the node also shows a join token for its site (membership/consent.go). That holds on a connection which is older than the expiry too.
The node reads the token from the file `join-token` beside its certificate at each try, and deletes the file once it has been renewed. Its log and the doctor at the signer name that remedy, and the signer audits the refusal.
`braid invite --config` needs only a signer's folder, so a cluster that has been off for years can still start. The first version lacked that ([M3020](M3020.md)).

| Option | Verdict |
|---|---|
| Renew if the ledger shows that the whole cluster was off | Not built. A discarded disk would be let in during every cold start, and no quorum exists to record anything |
| A command that names the nodes to let in | Not built. Without a quorum the consent could live only in one signer's memory |
| The node exits, and takes a token as a flag | Not built. Clocks that are a year ahead for a moment would stop all nodes until someone came |
| **The node waits for a file** | No restart, and no new kind of credential |

The day of grace is what clocks may differ by. It also lets a running cluster, whose only signer was down for eight months, heal as soon as that is started.

## What it cost

An operator must copy one file to each node that has been off for that long. The request for a revival has a new form.
A signer's disk has the authority's key, so expiry does not lock that out.

## The test

`TestALapsedCertificateIsRenewedOnlyWithAJoinToken`, and `check/bugs/M2367_expired_certificate_is_renewed.py`, which also follows the remedy ([how it changed](../changed-tests/lapsed-certificates.md)).
