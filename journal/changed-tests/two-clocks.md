# Tests that changed with the two clocks

| Test | Change | Why it is as strict |
|---|---|---|
| M3420's reproduction | The sink's last commit gives a time 15 minutes later | [M6100](../bugs/M6100.md) takes the lateness from a sink's time. The expected watermark, rows and warnings are the same |
| `TestALocalDateBesideTimesInUTCIsGivenItsLateness` | It asks whether a job on the day before waits, and no longer reads the watermark | The watermark is now in the column's terms, and not the folder's. The job must wait and start at the same minutes |
| `bound_test.go`, `TestValidThroughIsTheNearestAncestors` | They call `Judge` and `sinksOf` | The cases and the expected values are the same |

The tester of these fixes compared each with its old form, and found all as strict. That was by reading.
