# B18: One node that is cut off from its neighbours makes its whole site dark, and stops every job that needs the site

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/site-leads.md ("Still open … the other sites hear of both leads in turn"), which makes it sound harmless. Rule 7 says that a doubled lead "can waste time and nothing more"; promise 20 is broken.
One gateway of a site of five loses its way to its neighbours, but not to the other sites, as after a wrong firewall rule or the loss of one network card. The other four are well, and have every split.
No job that needs the site maps anything: six waited for up to four minutes, for as long as the trial lasted, and the doctor called the site dark. With that node simply dead, jobs finish at once.
The cause is `putNotice` (internal/mesh/view.go:127): each of the two leads outbids the other's notice for ever, so other sites redial twice a second.
Put the number of followers into the notice. A lead that hears of a rival with more, by way of another site, must give way, and other sites must prefer the larger.
Reproduced 2 of 2 times with B18_one_isolated_node_darkens_its_site.py.

## The fix

A lead that outbids another node's notice for its site asks that rival for its claim, by way of another site if it cannot reach it directly. If the rival is the stronger, it stands aside ([H12](H12.md)) for as long as that holds (`mesh/selfcheck.go`).

## What it cost

The smaller part of a divided site does no work until it is joined again.

## The test

`TestANodeThatIsCutOffFromItsSiteDoesNotSpeakForIt` fails without the check. The reproduction printed BUG before, and is right now.

## Attempts to break it

An independent reader divided a site of four three times, with routing rules: the lead alone, two against two, and the lead unable to dial while it could be dialled. All nine queries were right, the slowest in 6.5 s,
and the site was whole within 2 s of each repair.
