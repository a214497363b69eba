# An empty Delta partition value

`TestIcebergAndDeltaTables`, in `internal/run/attach`, compares every row with what delta-rs reads. Its oracle, `Delta.rows` in `testdata/writer.py`, now makes an empty value of a partition column NULL,
as the protocol says and delta-rs does not ([M3454](../bugs/M3454.md)). It still compares every value of every row, and fails if braid reads an empty string there.

## Check

Another model, which wrote none of this, read the diff. It is as strict. The oracle changes only an empty string in a partition column, and still demands one exact value there.
For that value it now follows the protocol and not delta-rs, so it is no longer independent of braid's reading of the protocol.
