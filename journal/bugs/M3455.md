# M3455: Avro unions are mixed up when their branches change

Kind: wrong answer
Status: fixed

## How it showed, and its cause

One file had `["long", "string"]` and the next `["long", "double", "string"]`. Members are named by position and merged by name, so one load made 1.5 the text `'1.5'`, and put strings in two fields.
As two loads it was refused, but the advised `--type` swapped the branches, or stored a whole struct as text.

## The fix

A load or an attachment is refused if a union, at any depth, has other branches than the table or another file has there. New branches at the end are allowed, and so is a wider type.
A union beside a plain value is refused unless `--type` names the column. To name members after their types would need no refusal, but would break every query that names `member0`.

## The test

`TestTheBranchesOfAUnionAreNeverMixedUp` in `internal/run/load`.
