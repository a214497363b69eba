# Iceberg's equality deletes are applied, and not refused

| Test | What changed | Twin |
|---|---|---|
| `TestIcebergAndDeltaTables/at once/refusals` in `internal/run/attach` | Its last step committed an equality delete and expected a refusal. That step is gone. | `equality deletes` in the same test checks the rows that are left, and that a delete file without its key fails the job. `TestEqualityDeletesByFieldsThatTheSpecForbidsAreRefused` in `internal/source/lake` has what is still refused. |
