# Tests that changed with bad lines and real logs

Each asserted a refusal that has become a load. None is a fault test.

| Test | Was | Is | Where the old promise is checked |
|---|---|---|---|
| `service`: `TestAFailedLoadAddsNothingAndNamesTheCause` | A good file in `day=1` and a bad one in `day=2` add nothing | Both are in `day=1` | The same assertions. M3900 checks that another day loads and the bad one waits |
| `load`: `TestALineThatLooksLikeNoRow…`, "empty rows at the end" | Refused until trusted | Moved to `TestLogsAreReadAsTheirWritersSaveThem` | They are passed over, kept under `--trust-rows`, and kept between other rows |
| The same, "spaces after commas" | Refused until trusted | "spaces before commas", which still is | The same test has the new reading, and its refusal under `--trust-rows` alone |
| `load`: `TestEveryLineOfACSVFile…`, "spaces" | `--trust-rows` keeps the space | It also needs `--delimiter ,` | The same rows are expected |
| `load`: `TestEveryLineOfAJSONFile…`, "NaN" | `NaN` is refused | `NAN` is refused | |
| `load`: `TestAvroGives…`, "two-records" | Refused | Its value is checked | |
