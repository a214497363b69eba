# Two tests of slices that could not run

No assertion, limit or fault changed.

| Test | Change | Why |
|---|---|---|
| `TestSlicesOutliveARestoreAndDelayNoRemoval`, `TestSlicesAreEvictedFromAFullDisk` | Each kills the node whose place it takes | `joinAs` did that until `5113efb2`. Since then they could not bind its address |
| `TestSlicesAreEvictedFromAFullDisk` | It loads three days, and not one. It still slices the first | Its query names three days, so its job rightly waited for the other two, before the disk was ever filled |

## Review

An independent reader (a model) read the change. Both are as strict. The kill only frees an address. With three days loaded, the job reaches the full disk, and the assertions are the same.
