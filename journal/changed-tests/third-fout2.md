# Two cases that expected a rounded number

Both were replaced with the fix of [M522](../bugs/M522.md). **Nobody else has yet read these changes.**

| Test | Why it was wrong | Why it is as strict |
|---|---|---|
| `castValues` in `internal/pgwire` | It expected 0.000 from `(price * 0.0001)::numeric`, where Postgres gives 0.000025 | The same cast must now be refused, with its code and its advice. Another case checks that a cast of columns without a fraction keeps three places |
| `TestAValueWithAFractionIsANumberOrIsRefused` in `internal/sqltext` | It expected `1e+16` to reach DuckDB as it is written, which is a double that equals 10000000000000001 | `1e+15` takes its place, and the test before it demands that `1e+16` becomes 10000000000000000 |
