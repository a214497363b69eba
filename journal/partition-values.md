# A partition is its columns' values, and not its name

## The problem

The ledger compared partitions' names as text, and kept second spellings out by a list of refusals. Testers found the spellings that the list lacked:
[Y3](bugs/Y3.md), [Y14](bugs/Y14.md), [Y15](bugs/Y15.md) and [Y23](bugs/Y23.md). DuckDB gave the folders their types, from made-up paths, which caused [V5](bugs/V5.md) and [Y9](bugs/Y9.md).

## The options

Only the last was built. The others were ruled out by reading.

| Option | Why not |
|---|---|
| Store one plain spelling | Old loads' names are in signed lists, so both ways of comparing would be needed for good. And the plain spelling depends on a type that can change |
| Compare by what a value looks like | `shop=007` and `shop=7` may be two shops, and a drop of one would take both |
| Refuse more spellings | Tables already have several, and two sites' writers may escape differently for good |
| Keep the names, and compare them by the table's types | Chosen |

## The rule

Package `base/partition` reads a name as columns with typed values. Two names are one partition exactly if a query sees the same values.
`Guess` reads a name without types. It may cause a refusal or a wait, and never a deletion. Nothing new is stored.

Three things are narrower than that rule, so that nothing is deleted by surprise:

- A replacement takes a partition and the folders below it. The tester proposed that `day=D` should also take `region=eu/day=D`. But then one region's correction could take all regions' rows, so it is refused.
  That went too far: it also left the old rows when the files did have a region, in another order ([M3450](bugs/M3450.md)). Now only files that lack the column are refused.
- A number that is written otherwise may be a code which `--type` forced into an integer, and a date may mean its whole day where the column has hours. A drop or a replacement by such a name is refused.
- `drop --load` with one of that load's own names leaves its other spellings, since advice about lost rows names exactly one.

## A wrong guess

The manual said that a time in a folder's name is a `TIMESTAMP`. DuckDB 2.0.1 types a value before it undoes the escapes, so the times of DuckDB, pandas and Polars were all text.
Comparing by type alone would therefore have left Y3 as it was. New tables now get the documented type, and in old ones a look-alike is refused.

## What it costs

A load reads each distinct partition name of its table a few times more. That was not measured.
