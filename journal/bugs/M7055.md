# M7055: A revert is refused, with advice to remove its own site, if that site is slow to pause.

Kind: other promise
Status: fixed

## Who found it

The recorded check, with seed 86002, on an overloaded machine.

## How it showed

Three reverts at one site exited with 3 and said that this very site "did not answer". Its nodes were up, and each read took some five seconds.

## The cause

A barrier took any site that had not paused within eight seconds for a dark one, even that of the node which had asked.

## The fix

If only the node's own site is missing, the answer is "unavailable", so the client asks again for as long as its patience lasts. A revert also asks all sites at once, and not its own first. It costs nothing.

## The test

`TestARevertIsNotRefusedBecauseItsOwnSiteIsSlow` in run/publish. The seed has not been played again.
