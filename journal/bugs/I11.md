# I11: A site whose nodes disagree on who is fittest never chooses a lead

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Promises 20 and 21a. Node a/1 is drained and switched off, the drain is undone, and then the whole site restarts. All five nodes run and reach each other, but the site stays dark, and every job on its rows waits.
The others wait for a/1, which they think fittest. It still thinks itself drained, and waits for them. Only a lead spreads decrees inside a site, so nothing ends that but stopping a/1.
It needs a restart of the whole site, which some upgrades demand, and a node that missed news. By reading, missing another node's drain, or making a node private at such a restart, does the same.
Cause: `search` (internal/mesh/election.go:107) waits without limit for any fitter node that answers, and each judges fitness by its own roster.
Fix: put the node's own entry and its decrees into `claim`, and bound the wait, since two leads soon find each other.
Evidence: reproduced 2 of 2 times with I11_site_elects_no_lead.py.

## The fix

A node waits for a fitter candidate for five seconds, and a quarter more for each that it thinks fitter, and then takes the lead (`mesh/election.go`). Two leads soon find each other, and the one that stays spreads what the others missed.

## What it cost

Nothing.

## The test

`TestASiteChoosesALeadThoughItsNodesDisagreeOnWhoIsFittest` fails without the bound. The reproduction printed BUG before, and is right now.

## Attempts to break it

An independent reader restarted a site of four in which two nodes had each missed other drains and their undoing, then paused the lead that it chose, and killed the next. A query was right after each, in 7, 9 and 3 s.
