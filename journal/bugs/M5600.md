# M5600: A new lead is a voter of the site's log, and stays both.

Kind: other promise
Status: open

## Who found it

The tester of a large site, at a97ca6ca.

## How it showed

Other promise. One ordinary fault: the loss of the lead. journal/site-ingest.md says that the log's members "avoid the lead and the ledger's voter". The manual promises no speed, but this is what began the first backlog of M5601.

When a/1 lost power, a/10 took the lead. It was the log's busiest voter, and probably its leader, on a machine that was already 85% busy. Dozens of machines had no duty. It kept both after a/1 was back.
Loads went from 0.9 to 3.5 s, and the site merged 10 to 15 loads a second while 75 came in. Only a second fault, four minutes later, parted the two duties. When two voters were replaced later on, a/10 got a seat again.
The script shows the choice on twelve nodes, and not its cost. It repeated 2 times in 2.

## The cause

`byFitness` (`internal/mesh/election.go`) and `roster.free` (`internal/ledger/voter/site_seating.go`) both take nodes in the order of their names. The first knows only the ledger's voters, and `trimming` never moves a seat off the lead.

## The fix

None yet. The finder proposed this. At a site with nodes to spare, the steward moves the lead's seat, or the log takes its voters from the other end of the names.

## The test

`check/bugs/M5600_new_lead_is_a_voter_of_the_sites_log.py`.
