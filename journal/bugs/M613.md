# M613: The wrong clocks of a cluster's first site outvote a second site that joins later

Kind: wrong answer
Status: open

## How it showed, and its cause

An independent tester who attacked the fix of [M570](M570.md) found it on real processes. Site a's two nodes ran alone with clocks that were three hours behind, and site b then joined with right ones. At b, `now()` was three hours out, even though b had three nodes. In a run where it had two, a job there finished without an hour that a had yet to load.
The time at b was right if a's clocks went wrong only after b had joined, or if two sites joined.
That fix only keeps one clock from being sure. In a cluster of one site, `CompareClock` in `keep/compare.go` asks the site's nodes, so two that agree are sure. When two sites then disagree, the time that a's lead has kept prevails.

## What was tried

No fix has been tried, since it was found too late.

## The test

`check/bugs/M613_first_sites_wrong_clocks_outvote_a_later_site.py`, which is expected to fail.
