# M3453: A blob's `Content-MD5` in Azure is ignored

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A mock of Azure gave other bytes than its `Content-MD5` stood for, and braid read them without an error. The checksums of S3 and Google were checked.

## The fix

The body is checked as Google's is, whenever the blob has a checksum.

## The test

`TestAzuresChecksumIsHeeded` in `internal/source/origin`.
