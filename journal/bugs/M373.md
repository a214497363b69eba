# M373: Once one site is dark, a sound one counts as having no way out, and jobs never end

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it, with four sites on loopback. One site that had none of a table's rows was killed, and a query then ran for ever: "site c cannot connect to any other site".
Removing the dead site did not help.

A node reported a link only when it differed from what its lead knew, which at first is nothing. A link with no measured rate and a round trip under 2.5 ms never differs from nothing.
So the only link that drivers heard of was the one that was down, and they take a site whose links are all down to be cut off. A lead also kept the link to a removed site for the rest of its term.

## The fix

A node reports each link once when it is given it, whatever it has measured. A lead leaves out the links to sites that have been removed.

## What it cost

One more small message to the lead whenever a link is given to a node.

## The test

`TestALinkIsReportedOnceEvenIfThereIsNothingToSayOfIt` in `internal/run/site` and `TestTheLinkToARemovedSiteIsForgotten` in `internal/decide/lead`, which both failed without the fix. The tester's script then passed, on six clusters in a row.

## Attempts to break it

An independent tester killed one of four real sites on loopback, restarted all three nodes of another, removed the dead site by force, and joined a new one. A query over the sites with rows finished with the right sum after each step.
