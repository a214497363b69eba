# M2371: A drain waits for as long as the direct link to its heir is down, though jobs go round that link

Kind: crash or hang
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L27.
Sites a and c reach each other only through b. `braid drain a --to c` names the link as an obstacle, and moves no rows. [C18](C18.md) added that message, and no relay.

## The fix

While the direct link is down, the heir downloads each split through the mesh's tunnel (`membership/detour.go`). The sites on the way cannot read it and store nothing, so residency is kept, and there is no copy to clean up.
The heir checks the administrator's warrant first, and commits as before, once its nodes have read the splits back.

## What it cost

Those bytes pass through the heir's lead, eight splits at a time, outside the order in which jobs share links. A split that breaks off begins again.

## The test

`check/bugs/M2371_drain_needs_a_direct_link_to_its_heir.py`, which failed without the fix. It now also removes the site, and reads its rows.
