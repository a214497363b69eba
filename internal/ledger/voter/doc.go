// Package voter runs the ledger's etcd members, and finds them for other nodes.
//
// Start runs on every node. Each site keeps one member, so that its reads are
// local, and up to seven of them vote. Fewer than five sites keep five in all.
// A member runs in a child process, and all its traffic passes through the mesh.
//
// Etcd lets a member vote that has forgotten what it acknowledged, and then
// loses writes. So each membership is a seat, which is held only as long as its
// log is whole. A node with an empty disk holds no seat. One with an old disk is
// found out before etcd starts, by its mark: a count that each member keeps
// raising, and that the others remember. The steward, which runs at the ledger's
// leader, then gives the site a new seat, which does not vote until it has caught
// up. It does the same for a dead member, and for a new site.
//
// StartSiteLog runs the same machinery a second time, for the site's own log.
//
// # Automatic repair
//
// While most voters are healthy, these need no operator.
//
// Event → What braid does:
//
//   - A member is silent for 5 s → It starts a new member at that site, which catches up and takes the vote, unless the old one
//     returns first
//   - A member's process stops while its node runs → It counts as silent after 5 s, and its node restarts it after 10 s
//   - Several voters are lost → Each new member takes its vote before the next is added, so even a brief quorum restores some
//     margin
//   - A node returns with an empty, old or corrupt ledger folder → The node neither votes nor answers from it, and the site
//     gets a new member
//   - A new member makes no progress for 15 minutes → It tries another node
//   - A site is silent for a minute → A learner takes its vote, unless that would give one of three or more sites half of the
//     votes
//   - Every node loses power → The ledger restarts as soon as most voters do
//
// # Detecting an old disk
//
// A member increments a counter on its disk twice a second. The other voters remember it, and so does the file `ledger-mark`
// beside the node's certificates. Before it acknowledges a write or gives a vote, it also syncs its log's position to
// `ledger-position` there, so a copy that lacks even one of them is old. Each write therefore waits for that disk too. Keep
// that folder out of snapshots of the data folder.
//
// `ledger-mark` also names the node's last membership, and `ledger-era` the restores that it has met. So a copy from before a
// replaced disk or a restore is old too. If no other voters are left to replace such a member, put the newest disk back, or
// restore.
//
// A file that cannot be read proves nothing. The member waits and reads it again, and its log names the file. A node that
// cannot read `ledger/seat.json` does not start.
//
// An old disk goes undetected if it was restored together with those files, or the node could not write them, and no reachable
// voter has heard from the node since. So after restoring a whole machine from a snapshot, delete its `<data>/ledger` before
// you start it.
//
// # Detecting corruption
//
// A member that fails any of these checks is replaced:
//
//   - Every read verifies the record's checksum.
//   - Each member verifies its whole database before it serves, and then about once a minute, or up to an hour apart for a
//     large ledger. That also finds records that have vanished.
//   - Members compare the digests of those scans.
//   - Before it starts, a member checks that its log and database have not been truncated by more than a tenth of a second.
//
// A member whose memory exceeds 512 MiB plus eight times its database is stopped and checked. If it is sound, it restarts with
// twice the limit.
//
// The ledger refuses to write a record that it could not read back. If it finds one anyway, listings omit it with a logged
// warning, and its files are kept.
//
// # The sites logs
//
// Each site also has a log of its own, which confirms its loads even while it is cut off, and has its failed loads. The site
// reports to the ledger about once a minute. The log is a second etcd, in `<data>/site-log`, with the same checks for old and
// corrupt disks. Their files are in `site-log-marks` beside the node's certificates.
//
// Nodes at the site → Voters → It goes on without:
//
//   - 1 → 1 → Nothing
//   - 2 → 2 → Either node, after about 3 s, if the ledger is in reach
//   - 3 to 6 → 3 → Any node; and a second, if that fails at least 10 s later and the ledger is in reach
//   - 7 or more → 5, in different racks if possible → Any two nodes
//
// A member that is silent for 5 s loses its vote, and any free node takes it. While most voters are down, the site cannot load
// and jobs on its tables wait. `braid doctor` names those nodes.
package voter
