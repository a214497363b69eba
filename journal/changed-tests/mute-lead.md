# A lead that can open no connection

`TestALeadThatCanOpenNoConnectionStandsAsideAndNotItsNeighbours` failed once at b40e7e42, on a crowded machine. Its firewall also kept the lead from dialling itself, so two of the node's checks could find the fault, and the test took only one's words.
If the lead's own check comes first, its neighbour never raises the other. With the neighbour started 2.5 s late, the lead stood aside with "it can connect neither to its own address", and kept that reason. The product was right.

The test now plays each site twice. With the lead able to dial itself, only the old check can apply, and the old words are demanded. With the old firewall, either reason will do. All other assertions are the same in both.

## The check

A second reader (a model) read both, and ran nothing. The new test is as strict: a lead that can dial itself always passes its own check, so that variant demands the old words. The reader found no new race.
