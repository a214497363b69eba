# `gs://` and `abfss://` name stores

Three checks used those schemes as examples of an unknown one. Each is as strict as before.

| Test | What changed |
|---|---|
| `cmd/braid/testdata/jobs.txtar` | `get` and `load` are refused `oss://` in place of `gs://`, and no folder `oss:` appears. `abfss://logs/out.csv` still exits with 2, because it names no account. |
| `TestIcebergAndDeltaTables/at once/refusals` | The Delta log names a file in `hdfs://` in place of `abfss://`. |
| `TestAStoreThatStopsInMidAnswerIsGivenUp` | It wraps its client in `s3Client`. Nothing else differs. |
