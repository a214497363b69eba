# Reproductions that changed once the fixes met

- F8's script queried the table straight after a refused load, and took "no answer" for the bug. Since [B4](../bugs/B4.md) a refused file holds that query, as the second promise demands.
  The script now runs `braid forgo` after a refusal. It accepts the same two answers, so a load that drops the zero still fails it.

An independent reader compared this with the script. The `forgo` runs only after a refusal, and the verdict is unchanged, so it is as strict.
- The case "both in a file" of `TestAParquetColumnIsFoundHoweverItIsSpelled` demanded a refusal of `Ü` beside `ü`, and the older `TestOddColumnsEqualDuckDB` that such a file loads. The case now demands both columns'
  exact values. Two new cases cover the refusal that remains, and [M9](../bugs/M9.md).

The author of the recorded check's further faults, who did not write this change, read it in `ccbf3a1` and did not run it. It is as strict: the case demands both exact values, so a load that mixes the columns or drops one fails it.
The case "both, in a table" does fix one limit in place: once a table has both columns, a file with both is refused, with the reason. So such a table can be loaded only once.
