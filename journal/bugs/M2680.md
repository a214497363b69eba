# M2680: A lead that stands aside can take all its neighbours for dead

Kind: other promise
Status: fixed

## Who found it, and how it showed

A run of the whole suite at 66e960da, at a load average of 150. `TestASlowNodeCannotBeSparedWhileItsLeadLacksAnything` waited a minute in vain until the node was spared again.

## The cause

A node's connections and its leadership are children of one context, which ends them one by one. If a connection broke before the leadership had ended, the lead marked that follower as dead.
A node that stands aside hears no news, so its list stayed so. With no neighbour left to ask, it concluded that the site could not spare it, and that no other disk was sound.

The failed run kept no logs, so this is the cause by elimination. With 100,000 more children of that context, four runs of five marked some followers as dead, and one marked all.

## The fix

The lead changes its list only while that parent context lasts.

## What it cost

Nothing.

## The test

`TestALeadThatStandsAsideDoesNotTakeItsFollowersForDead`.
