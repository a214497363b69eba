# Nodes must share a DuckDB, and a join needs a clock that agrees

| Test | Change | Why | Its twin |
|---|---|---|---|
| `check/bugs/M613_*.py` | Site b's first join must be refused. Site a's clocks are then put right, and b joins | Such a join is refused by rule ([M613](../bugs/M613.md)) | Itself: both sites must still give the right time. `CONTROL=1` is unchanged |
| `TestUnknownVersionsAndServicesAreRefusedByName` in `internal/mesh` | A caller of another version must be sent this node's version, where it had to be sent nothing | The caller must be able to name it ([M1100](../bugs/M1100.md)) | Itself: it must get just that, and none of the service's bytes |
| `TestANodeTakesBackOnlyItsOwnLabelsOfThisWireVersion` in `internal/run/site` | Renamed to end in `OfItsOwnVersion`, with three more stamps that must be refused | The stamp has DuckDB's version too | Itself |
| The mismatch case of the doctor's findings in `internal/serve/survey` | Demands both versions as well | The finding names them | Itself |

## An independent reader's verdict

A model that did not write the change compared this list with the differences. Each twin is as strict for the new rule, and the list is complete.
The other changes only name the version in a handshake.
