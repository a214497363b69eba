# M5806: A follower cuts a sound JSON log inside an object that spans lines.

Kind: wrong answer
Status: fixed

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "Each object is a row, whether objects come one to a line, end to end, or in an array" (docs/files.md), and "A follower loads each line once and whole" (check/promises.md, 160).

A writer indents its objects, and has flushed 8,192 bytes when the follower looks. The follower copies up to the last line break, refuses its own copy with "it ends before its object does", and exits. Jobs then wait until someone edits that copy.
With `--on-error quarantine`, and a nested object on a line of its own, it instead rejects the two ends of the event and loads the nested object as a row. Jobs then count 300 rows with a sum of 53,850 in place of 44,850. The file has no bad line.
The same events with one to a line are right.
It repeated 3 times in 3.

## The cause

`cutOf` in internal/run/follow/copy.go takes every line break of a JSON file for the end of a row.

## The fix

As for M5012: the JSON reader says where its last whole object ends. See [the design](../following-by-ranges.md).

What it cost: new lines are parsed once more.

## The test

`check/bugs/M5806_follower_cuts_an_indented_json_object_in_two.py`, and `TestPartsGiveTheRowsOfTheWhole` in internal/base/textfile.
