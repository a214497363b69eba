# M2080: One `N/A` among dates or UUIDs changes the answers of existing queries

Kind: wrong answer
Status: fixed

A column of dates or UUIDs that was inferred from text became `VARCHAR` when a later file had other text. Queries still ran, and compared text.

| Query | Before | After |
|---|---|---|
| `day >= '2027-01-05'` | no row | the `N/A` row |
| `day >= '2027-01-04 00:00:00'` | the rows of that day | none of them |
| `id = 'F50E8400-…'` | its row | no row |
| `max(day)` | `2027-01-04` | `N/A` |

The rule is that no stored value becomes text. The widening is deleted, and such a file is refused, as by 571efa79. No release had it.
The cost is that text which only looked like dates or UUIDs in its first load needs `--type COLUMN=VARCHAR` on that load.

`TestATypeStaysWhereAStoredValueWouldChange` in `run/load` tests it, and so does the reproduction.
