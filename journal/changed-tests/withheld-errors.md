# How two scripts make an error that quotes a row

`copies.txtar` and `corrections.txtar` in `internal/serve/service/rights` check who may see a job's error. They made it by a failed cast, which since [M2366](../bugs/M2366.md) quotes only three characters.
They now call `error()` on the same column, which still quotes the whole value. Every expectation is unchanged.

Not yet checked.
