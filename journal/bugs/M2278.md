# M2278: A copy can rot after a removal has read it

Kind: lost data
Status: a limit

## How it showed, and its cause

[M26](M26.md) left it as a limit. A removal reads each file back from the nodes that stay, which may take hours. A copy can rot between its own reading and the removal.

## Why it has no fix

A reading proves only that a copy was sound then. A second pass would take as long as the first, and leave the same gap. Even with no gap, the copy can rot a second after the removal, with the same result.

What guards against rot is the number of copies. A removal demands that every copy that stays is read, and that there are as many as the file should have, or one on each node if the site has fewer (`parting.copies`).
So after its reading a file is as safe without the leaving node as any file of a site of that size. It is lost only if all its copies rot before the scrub finds one.

## The test

`check/bugs/M2278_last_copy_rots_after_its_reading.py` leaves a site with one node, and corrupts that node's copies just after the removal.
