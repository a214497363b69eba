# M6007: The command that `braid drop --table` prints leaves out the watermark, so jobs then finish on half a day.

Kind: wrong answer
Status: fixed

## Who found it

The tester of a week's pipeline, at a97ca6ca.

## How it showed

Wrong answer. Plain use. The drop says: "its declaration goes with it, so jobs will not wait for its sites; before loading it again, run `braid declare web --sites a,b`".

The table was declared with `--sites a,b --watermark ts --lateness 15m`, and has no partitions. A drop is the only way to make text of a column of numbers. After the printed command, site b delivers half of yesterday. A job for yesterday finishes with 36 of 48 rows, and no warning. With the whole declaration it waits. It repeated 2 times in 2.

## The cause

`declarationLost` in cmd/braid/drop.go knows only `--sites` and `--seal-by`. By reading, it also omits `--date`, and prints nothing for a watermark that was declared without `--sites`.

## The fix

The drop prints every part of the declaration, quoted for a shell.

## What it cost, and what is left

Nothing.

## The test

`check/bugs/M6007_the_remedy_after_a_drop_leaves_out_the_watermark.py`, and `TestADropNamesTheWholeDeclaration`.
