# M3459: One 503 from Google Cloud Storage fails a listing or an upload

Kind: broken promise
Status: fixed

## How it showed, and its cause

Google asks clients to repeat a request after 408, 429 and 5xx, and its library for the JSON API does not. With a mock that answered one 503, S3 and Azure succeeded and Google failed.

## The fix

Each request is sent up to three times, as for the other stores.

## The test

`TestEachCloudIsAskedAgainAfterOne503` in `internal/source/origin`.
