# M1152: A data folder without a sound label is taken to be in the current format

Kind: broken promise
Status: fixed

## How it showed, and its cause

The review of 571efa79 found it. A missing or damaged label was written anew, whichever release had written the folder.

## The fix

The label has two copies. A used folder with neither is refused. See [the formats](../formats.md).

## The test

`TestADataFoldersFormatIsNeverGuessed` in `internal/node`.
