# Tests changed when partitions came to be compared by value

## `cmd/braid/testdata/replace.txtar`

It demanded that `--replace cols/DAY=02` be refused when the site had `day=2`, since it would have replaced nothing. The column is an integer, so [it now replaces that partition](../partition-values.md).
The test demands that the folder is refused without `--replace`, that with it the table has the new row alone, and the same again on the way back to `day=2`.

## The check

A second reader, a model, read the old and the new. The new test took any refusal, where the old one demanded its reason. It now demands that the refusal names the file loaded into `day=2`.
With that it is as strict, and it passed.
