# M2367: Whoever has the key of a node that was never removed can bring it back after its certificate has expired

Kind: security
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L23.
A node's folder is started 400 days later, beside the others. It gets a new certificate, and is a lead and a voter again. [M173](M173.md) allowed this so that a cluster which has been off for a year can start. `braid remove` does lock a node out.

## What has been done

No fix has been tried yet. Renewal after expiry could need an administrator's consent.

## The test

`check/bugs/M2367_expired_certificate_is_renewed.py` is expected to fail.
