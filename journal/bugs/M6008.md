# M6008: The test of harmed spills failed now and then

Kind: other promise
Status: fixed

## Who found it

The tester who followed the README in a fresh clone. `make test` failed once, in `TestHarmToAnyKindOfDuckDBsSpillsFailsTheQuery`.

## How it showed

A bit was flipped in each file of compressed spills, and the query gave no error. The test did not look at the answer, so this could have been harm that went unnoticed.

## The cause

The test was wrong. It flipped only byte 1,000 of each file. DuckDB chooses by its own timings which blocks to compress, so the files differ in every run, and it leaves gaps in them where it has read a block back.
On crowded cores the failure came once in 220 tries. There was then just one such file, where there are usually two or three, **and the answer was right.**
Any read of that byte would have failed, since a read is compared with the whole of its write. So the file began with a gap.

## The fix

The test harms the start of every 32 KiB, which is the least size of a block. It still demands an error of the class `Altered`, and if there is none, it also says whether the answer was wrong.

## What it cost

Nothing. The product is unchanged.

## The test

The same one. By reading, it fails if `spillSums.agrees` is made to accept every read; that was not run.
