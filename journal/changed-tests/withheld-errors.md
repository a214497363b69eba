# How two scripts make an error that quotes a row

`copies.txtar` and `corrections.txtar` in `internal/serve/service/rights` check who may see a job's error. They made it by a failed cast, which since [M2366](../bugs/M2366.md) quotes only three characters.
They now call `error()` on the same column, which still quotes the whole value. Only the expectation of the job's own SQL has changed with it.

A second reader, a model, found them as strict: both still show that the error quotes the row before they check that it is withheld.
