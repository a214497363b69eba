# M2050: A node that was paused says that all sites are dark, and that the ledger has no quorum

Kind: broken promise (a false warning)
Status: fixed

## How it shows, and its cause

Pause the node that serves the dashboard while it has questions out. When it goes on, all their deadlines have passed. The surveyor kept those timeouts as answers, that of the ledger's voters for over 10 s.
A node that was both absent from its lead's report and silent in the checkup was also counted twice.

A first try did not show it, since the pause fell between two rounds of questions. With round trips of 300 ms, and a pause of 12 s that began 0.1 s after a look, it showed each time.

| Four sites, three tries each | "Site is dark" | "No quorum" |
|---|---|---|
| Before | for 3, 2 and 6 s | for 12, 13 and 11 s |
| After | never | never |

Afterwards the page says that one node is down, and for up to 13 s that the voter which replaced it is catching up.

## The fix

A question that ends more than a second after its deadline shows that the asker was not running, so it is asked once more. A shorter overrun cannot be told from a timeout. So a lost quorum is
also asked about again after 1.5 s, and a checkup is kept only while its site has the same lead.

## The tests

`TestATimeoutCountsUnlessTheAskerItselfWasPaused` fails without the second question. `TestThePageTellsOfTroubleAtItsOwnSite` pauses real nodes, but checks only the states that last.
