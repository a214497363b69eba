# More cases for writes and cursors that wait for a load

The script of [M2860](../bugs/M2860.md) had one case, a list of times beside a `DATE` column that a late load widens, and was expected to fail. That case is mended.
The script now demands the right count for five such lists, and no longer accepts a refusal for them. It loads Parquet files instead of CSV, so that each case can state its types. A sixth case shows what is still open.

The script of [M3009](../bugs/M3009.md) keeps its cases and its verdict, and plays its first case through a cursor too.

Not yet checked.
