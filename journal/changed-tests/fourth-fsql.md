# Tests that were changed with M612 and M703

- `TestBugM404`, which is expected to fail, has a new filter. [M703](../bugs/M703.md) mended the old one, which is now in `TestAFilterNamesIcebergsDayByAFractionOfASecond` and must wait as before. The new one shows what is left of [M404](../bugs/M404.md).
- The loop of `TestAFilterNamesAPartitionToSealWhereverItStandsAndHoweverItIsWritten` moved into `wantNamed`, so that M612's test can share it. Its cases and checks are the same.

## Verdict of someone who changed none of it

Both are as strict. The old filter with a fraction is now in a test that must pass, and `wantNamed` has the same tables, cases and checks.
