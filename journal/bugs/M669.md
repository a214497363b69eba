# M669: A site whose machines are all gone can never be given a new one

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. A join at a known site asked that site's lead for its roster, even when every node there had been removed. So the site stayed dark, and its rows could not be loaded again.

## The fix

If the signer knows of no node at the site that has not been removed, the new one joins as the first of a new site does (`peersFor` in `membership/admit.go`). While any is left the site must still answer, and the refusal says what to do.
The new lead also counts on from the last notice of the removed one, which the other sites keep and would otherwise prefer to its own (`putNotice` in `mesh/view.go`).

## What it cost

Nothing. At such a site a second new node can join only once the first has started.

## The test

`TestASiteWhoseNodesAreAllGoneTakesANewOneOnceTheyAreRemoved` in `internal/serve/membership` failed without the fix. The tester's script then passed.

## Attempts to break it

Someone who did not write it tried it on real processes, and it held. A spoilt token, a token for another site and the removed name were refused, as was any join before the removal. Of three joins at once, all got in on one run and one on the other, and the site had one lead each time.
The removed lead had only been paused. When it went on, it could load nothing, and all four sites named the new lead and gave the right count. It did redial without a pause, as it did before the fix (M852).
