# M3460: A token that an Iceberg catalog refuses is kept

Kind: crash or hang
Status: fixed

## How it showed, and its cause

After 401 or 419, twenty tries asked for no new token. One without `expires_in` was kept until the node restarted, and jobs waited.

## The fix

On either status the token is dropped, and the request is sent once more with a new one.

## The test

`TestATokenThatACatalogRefusesIsRenewed` in `internal/source/origin`.
