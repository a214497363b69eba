# F22: A page of an S3 listing that is answered with status 200 and some other document ends the listing

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

The brief's second promise is broken. The second page of a listing is answered with status 200 and an `<Error>` document, or with a proxy's HTML page. The listing ends there without an error. On real processes, a job then counted 1,000 of 1,100 rows, with exit code 0 and no warning. Statuses 500, 403 and 404, and cut or empty bodies, all made it wait. It needs a gateway or proxy that misbehaves so, which is rare.

The client library decodes any root element as an empty last page (origin/s3.go:103, and `entries` in origin/logs.go, where it would hide a Delta table's newest commits). Page with `minio.Core`, and accept a page only if it names the bucket.

Reproduced 3 of 3 times with go/internal/source/origin/bug_F22_test.go.

## The fix

Every answer to a request for a page of a listing is checked before the client library reads it, and fails unless it says whether more pages follow. That is done in the transport, so it covers a folder's files, a log's entries and the search for a log alike.

## What it cost

Each page is parsed twice.

## The test

`TestAListingFailsIfAPageIsSomeOtherDocument` in `internal/source/origin`, which was the reproduction, and failed before the fix.

## Attempts to break it

An independent reader answered the second page with statuses 204, 206 and 304, and with a page that is not the last and has no token. Each failed the listing. The first page, given again, made it endless: that was [M147](M147.md).
