# Keeping outputs

**Conclusion.** The holder of a file pushes repairs, and no timer ever deletes a file. Two choices below are superseded by [absent or lost](absent-or-lost.md):
a manifest now loses sites too, and a dark site gets four hours and not 90 s.

**Problem.** An output must return to two sites when one is lost or wiped, and disks must not fill with what nobody can
read. Both delete or rename things that a slow, stale or doubled lead may be working on. These choices are about safety, and
were argued, not raced.

## Repair: the holder pushes, and a manifest only grows

Each lead checks its own site against the manifests, and tells others only what it lacks, which is usually nothing. The first
named site that has a part sends it, because only the sender knows which of its links work, and its lead can queue the copy behind
jobs' traffic. The manifest names the copy once it is synced.

The first plan also took the lost site out of the manifest, and deleted copies at sites that it did not name. But a copy is
unnamed between its arrival and the write that names it, and a lead with an old manifest could delete it just after. Safe
deletion needs a fact that never turns back. "This site may never hold this output" is one, but a three-site cluster soon runs
out of sites; a new owner for each repair is another, at the cost of a third kind of owner. Neither was worth one surplus copy
after a rare event. So a site that returns keeps its copy until the output is dropped.

A site counts as lost after 90 s, so that one that is dark for a minute costs the night's links nothing.

## Time proposes, the ledger decides

No timer deletes a file. It leads to a write that makes an owner dead, and that write races fairly with a commit or a retry.
Short times are spells on one lead's monotonic clock, so a wrong clock or a new lead can only make them longer.

A load was first to be given up when no split had come for a while. One huge file can convert for an hour, so that would be
either unsafe or slow. The loader now renews its load every 5 s.

A forgotten job or load leaves a small marker. Without it, "no record" would have to mean dead, and rule 6 forbids that: it also
means that a voter is behind, or that the ledger was restored.

## Restore

A backup is etcd's own snapshot, since a copy of the records alone would lose the revisions that order jobs. A restored ledger
has a later *era*, so old members that hear of it give up their seats and nobody has to clear them by hand.

**Missing.** Files of loads and jobs that came after the backup are never deleted, because the ledger cannot call dead what it has
never heard of. Deleting them would make restoring the wrong backup fatal.
