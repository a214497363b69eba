// Package attach keeps the ledger's list of an attached table's files in step
// with the store or folder that has them.
//
// Nothing happens until a user, a job or the slicer asks. Then the site's lead lists the location,
// has the site's nodes read each file that is new, and records the difference in
// one write. A Parquet file becomes a split as it is, and stays where it lies.
// A text file is converted to splits that the site holds as it would a load's.
// Either way a version of a file is read for this once.
//
// Only a question and a one-line answer cross a link, besides the ledger's write.
//
// # When a store fails
//
// If the store throttles a request for a new file, or breaks it off, the node tries up to eight times in about ten seconds.
// Another node then takes over. If every node fails, the listing starts again, and `braid status` says why. The site's lead
// lists the files, and asks other nodes if it cannot.
//
// `braid attach` refuses an archived object, such as one in Glacier. If one appears later, only the jobs that may read it wait.
// Text that is already converted needs no restore.
//
// # Limits
//
//   - Jobs wait while a compressed or Parquet file changes between every listing and its reading.
//   - A listing that starts again reads all its new files again.
//   - `braid status` names archived objects for up to 64 partitions, and reports the others as lost rows.
//   - Braid remembers 20,000 files of incomplete partitions. Beyond that, the oldest dates need `braid attach` even if their
//     files come back.
//   - With over 16 incomplete partitions, jobs wait by whole dates. Beyond 64 such dates, they wait for the whole range of the
//     older ones.
//   - With about 250 incomplete partitions that have no date, all jobs on the table wait.
//   - If a site loses every copy of converted text, a running job restarts from a new listing with a warning, up to three
//     times.
package attach
