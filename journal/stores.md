# Roles for S3, and Google's and Azure's stores

## The problem

A review against other systems found that nodes took only fixed S3 keys, which many organisations forbid. `braid get` ignored
`endpoint_url` in `~/.aws/config`, so such a user's requests went to Amazon. Logs in Google Cloud Storage or Azure could not be read at all.

## Which library

We linked each choice into a small program that already had minio-go and etcd's client, stripped, on three busy cores.
The builds ran in the table's order with one cache, so each time is on top of the rows above. A start is the mean of 50.

| | Size | CPU to build | Start |
|---|---|---|---|
| Neither | 12.8 MB | 13 s | 10 ms |
| `google.golang.org/api/storage/v1`, `azblob` and `azidentity` | 27.9 MB | 33 s more | 15 ms |
| `gocloud.dev/blob` 0.49 | 46.8 MB | 72 s more again | 23 ms |

Go CDK would have needed one adapter for both clouds. But it brings Google's gRPC client, and would have raised the versions of gRPC and zap under etcd.
Every kernel process pays for a slower start. We chose the makers' own clients, at the versions that the module graph already had.

In braid the cost is smaller than in the trial, since it has much of what they import. The binary went from 198.5 to 205.7 MB, or
from 153.9 to 159.2 MB stripped. That includes a quarter of an hour of other changes. `braid --help` went from 45-49 ms to 47-52 ms, in three turns of 20.

We did not use minio-go on Google's S3-like API. It needs HMAC keys, and no emulator that we had could show that its conditional writes hold.

## The design

`Bucket` keeps every rule: versions, markers, tables above a prefix, and two outputs that race. Under it is an interface of four calls, which
answers in S3's terms. So the rules are written once, and the clouds differ in about 170 lines each.

Each store names one source of credentials. The libraries' chains fall through to a metadata address, and minio-go's ends in unsigned requests if all
its providers fail. So a chain is used only under `ambient_credentials`. Google's library is given a finished HTTP client, or it would start its own search.

## What went wrong

- Google unpacks an object with `Content-Encoding: gzip` unless the request accepts gzip. Its library refuses that header on a call, so the transport sets it.
- We first sent blobs with `UploadStream` and CRC-64. Azurite does not implement that for blocks, so we could not have tried a large upload. Blocks now go with their MD5, straight from the file.
- We meant to take `region` from `~/.aws/config` too. That would have broken users whose bucket is in another region, since minio-go follows a bucket only if no region is set.

## Speed

One object of random bytes, on loopback, with client and emulator on the same three cores. The ranges are of three runs, in ms. Braid's runs came first, and not in turns.
Every copy was compared with its source. Braid's read also takes a SHA-256, and its write a checksum. The emulators set the pace, so this shows no more than that the clients are in the same class.

| | braid writes | pyarrow 27 writes | braid reads | pyarrow reads |
|---|---|---|---|---|
| fake-gcs-server, 100 KiB | 1.5-2.5 | 2-4 | 1.0-1.8 | 2-4 |
| fake-gcs-server, 128 MiB | 1,631-2,887 | 2,223-2,417 | 212-279 | 132-162 |
| Azurite, 100 KiB | 4.0-4.7 | 13-23 | 2.9-9.4 | 7-34 |
| Azurite, 128 MiB | 1,002-1,187 | 665-722 | 286-355 | 374-419 |

Braid is slower for one large read from Google, and for one large write to Azure, whose blocks it sends one at a time. It moves several files at once, so we left that.

## Not done

No real cloud was reached. The path for an EC2 instance's role is the library's and was not run; the container's was. Directory buckets, and stores that refuse `If-None-Match`, remain limits.
