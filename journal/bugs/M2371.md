# M2371: A drain waits for as long as the direct link to its heir is down, though jobs go round that link

Kind: crash or hang
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L27.
Sites a and c reach each other only through b. `braid drain a --to c` names the link as an obstacle, and moves no rows. [C18](C18.md) added that message, and no relay.

## What has been done

No fix has been tried yet. Open the link, or name another heir, as the message says.

## The test

`check/bugs/M2371_drain_needs_a_direct_link_to_its_heir.py` is expected to fail.
