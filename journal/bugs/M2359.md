# M2359: A Delta commit without counts or a checksum file reads as whole if it is cut at a line's end

Kind: wrong answer
Status: a limit

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L13.
A commit of two files loses its last line, and a job gives 1 of 11. [F11](F11.md) mended the commits that count their files or have a checksum file.

## Why no fix is possible

A commit records no length. What is left is, byte for byte, a valid commit of one file, which braid must accept. Delta's protocol leaves it to the writer to make a commit appear whole.

## The test

`check/bugs/M2359_cut_delta_commit_without_counts_reads_as_whole.py` is expected to fail.
