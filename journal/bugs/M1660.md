# M1660: A load gives all of a column's NaNs one sign

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A CSV file with 50 `nan` and 50 `-nan` was loaded as 100 `nan`. DuckDB's Parquet writer takes all NaNs for one entry of a dictionary.
Only `signbit` and a cast to text can tell. The same had just been found in published parts, whose fix did not look into lists and maps.

## The fix

The rows on their way to the writer are watched for NaNs that differ in their bits, at any depth. If there are any, the batch is written again without dictionaries.
Published parts use the same code. Splits that are already stored stay as they are.

## The test

`TestALoadKeepsTheSignsOfNaNsAndZeros` loads such values from text and from Parquet, alone and in lists, structs and maps. It fails without the second writing.
