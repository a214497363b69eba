# M173: A node or a cluster whose certificates have expired cannot start again

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A node refused to start with an expired certificate, and could renew only over the mesh, which needs a valid one. So a cluster that had been off for eight months or more could be dead for good, with all its data, and so was a node that
found no signer for as long while it ran. A renewal that could not be saved, as on a full disk, was not repeated either.

## The fix

A node starts with an expired certificate. A signer renews its own. Any other node shows the old one at its peers' public ports, and a peer passes it on to a signer, which refuses a removed node (`membership/renew.go`).
The new certificate is for the same key. A renewal is repeated until it has been saved.

A node whose clock is years ahead now starts too, but refuses its peers' certificates, and nothing expires by its clock alone. A cluster of one node has no other clock, so it still stops, unless it is started with `--trust-clock`.

## What it cost

A new public call and a flag. Expiry no longer locks out a node that was retired without `braid remove`.

## The test

`TestAClusterStartsAgainAfterAllItsCertificatesHaveExpired` and `TestALoneNodeRenewsAnExpiredCertificateOnlyIfItsClockIsVouchedFor`, which failed without the fix.
Three real nodes were also started with clocks 400 days ahead and the folders of their certificates full. They answered a query, and saved their new certificates once there was room.

## Attempts to break it

An independent reader attacked the public call ([M222](M222.md)), and only read the rest.
