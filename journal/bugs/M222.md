# M222: A stranger can have any node's certificate renewed

Kind: broken promise
Status: fixed

## How it showed, and its cause

The public call of [M173](M173.md) asked only for a certificate, which every client is shown. The new one is useless without the node's key. But anyone could keep a signer busy and fill the audit log with renewals
that never happened, where a stranger should get nothing.

## The fix

The node signs its request with its key, and the peer checks that before it asks a signer (`membership/renew.go`).

## What it cost

The request has a new form.

## The test

`TestACertificateIsRevivedOnlyForTheHolderOfItsKey`, which failed without the check.

## Attempts to break it

An independent reader sent a real node 159 requests without a key: its own certificate with no proof or a random one, that certificate with one bit flipped, malformed CBOR, and 5 MB. Each was refused, and no node logged a renewal or a panic.
The test failed with the check undone. By reading, the call shares its rate with `join`, so a flood of either delays both.
