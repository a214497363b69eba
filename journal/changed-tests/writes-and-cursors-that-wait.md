# More cases for writes and cursors that wait for a load

The script of [M2860](../bugs/M2860.md) had one case, a list of times beside a `DATE` column that a late load widens, and was expected to fail. That case is mended.
The script now demands the right count for five such lists, and no longer accepts a refusal for them. It loads Parquet files instead of CSV, so that each case can state its types. A sixth case shows what is still open.

The script of [M3009](../bugs/M3009.md) keeps its cases and its verdict, and plays its first case through a cursor too.

Checked by the tester of the last fixes, who did not write the change. Both scripts are stricter than before. M2860's now breaks, which fails CI, if any of the five lists gives another count or is refused, and its control still runs for every case. With dfaaaf3e three of the five are wrong, and M3009's cursor gives a wrong count, so both notice if the fix is taken out.
Neither can fail by chance. Each query is seen to wait before the late load, and cannot run before the seal. M2860's script now takes any notice for that sign, where it looked for "has not sealed", but these statements get no other notice before they wait.
