# Two cases that expected a rounded number

Both were replaced with the fix of [M522](../bugs/M522.md). An engineer who did not write them has checked them; the verdicts are below.

| Test | Why it was wrong | Why it is as strict |
|---|---|---|
| `castValues` in `internal/serve/pgwire` | It expected 0.000 from `(price * 0.0001)::numeric`, where Postgres gives 0.000025 | The same cast must now be refused, with its code and its advice. Another case checks that a cast of columns without a fraction keeps three places |
| `TestAValueWithAFractionIsANumberOrIsRefused` in `internal/base/sqltext` | It expected `1e+16` to reach DuckDB as it is written, which is a double that equals 10000000000000001 | `1e+15` takes its place, and the test before it demands that `1e+16` becomes 10000000000000000 |

## The verdicts

- `castValues`: the old case was wrong, since it demanded a rounded answer. The new one is as strict: it demands the refusal's code and advice for the same cast, in a query and in a view. The case for three places, `(100.0 * crates.kg / 8)::numeric`, is there too.
- `TestAValueWithAFractionIsANumberOrIsRefused`: the old case was right. `1e+16` is a double in the SQL too, and writing it out made sound queries overflow ([M603](../bugs/M603.md)). The old case is back, beside `1e+15`. The case that M522 added to the test before it now demands `id = (1e+16)`, as exactly as it demanded the integer. The checker made that last change, which restores what the test demanded before M522.
- A second reader checked that last change: it demands the exact text again, and the old case of the other test is back. Both are as strict as before M522.
