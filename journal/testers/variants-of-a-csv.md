# A CSV file as people save it

After the changes to `--replace`, one CSV file of three rows was saved again in 67 ways, and each was loaded into a new table at 7b22e310.
Those changes do not touch the parser, and none of what follows has been traced or mended. Only the rows were compared, so the loader may have printed a notice.

| Outcome | Variants |
|---|---|
| The expected rows | 35 |
| Loaded, with values printed as they were typed, such as dates in other orders | 11 |
| Other rows, after a change that was made on purpose | 7 |
| Refused, or the query was | 8, of which a separator at each line's end is an ordinary form |
| Loaded, with other rows | 6 |

The last six are leads for wrong answers. A row of totals, a row of units and a row of bare separators each load as a row.
Numbers with thousands separators or decimal commas stay text, and a space after each separator stays in the values.

[Files that are in doubt](../doubtful-files.md) says what became of them.

## Again, at 0a7e8153

Of 67 variants of another such file, 31 gave the expected rows, and 11 were refused, among them the rows of totals, of units and of bare separators. A space after each separator and a separator at each line's end are still refused.
The others were changed on purpose, or kept their values as they were typed, such as `1200,5`.
