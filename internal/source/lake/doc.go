// Package lake reads the log of an Iceberg or Delta table, and tells which files its present snapshot has.
//
// It opens no data file. For each it gives what a map needs to read it (piece.TableFile), a name for its
// partition, and the statistics that the log has. Jobs skip files by those, so a bound is passed on only where it
// is sure to hold, and is widened where writers round it. What this package does not implement, it refuses by name
// with an origin.ErrRefused. Any other error may pass, as when a writer removes a file of the log while it is read.
//
// A log is decoded in a child process. Files are reached only by the node, through origin.Places, so a log can name none
// that the node does not allow. journal/table-formats.md has the choices.
//
// # Iceberg without its catalog
//
// A table whose metadata files are named `v1.metadata.json`, `v2...` has no catalog, and is attached by its folder.
//
// Any other table is committed through a catalog, and its newest metadata file may be left from a commit that failed. Attach it
// by its REST catalog. Hive, Glue and JDBC catalogs are not supported. For those, attach the folder with `--trust-newest`,
// which accepts that risk.
//
//   - Jobs wait while two metadata files have the highest number, or one with a lower number is the latest commit, as after
//     `register_table` of an earlier file.
//   - `--trust-newest` is refused for a folder without a log. A table with `write.metadata.path` has such a folder, and can be
//     attached only by its catalog.
//   - Jobs wait while `version-hint.text` names a draft, or a version beyond the highest file.
//   - A folder is refused if it has a `.metadata.json` file without a number. Hidden files are ignored, and so are drafts,
//     which are named by a UUID alone.
//
// # A folder with both logs
//
// A migration in place, or Apache XTable, leaves the logs of both Delta and Iceberg in one folder. Braid cannot tell which is
// current, and refuses the folder, also after it was attached. Move the unused log away, or attach the Iceberg table by its
// catalog. A Delta table with UniForm is read as Delta.
//
// # What is read, and what is refused
//
// A refusal names the feature. If a later commit brings one in, jobs fail from then on.
//
// Read → Refused:
//
//   - Iceberg → Format versions 1 to 3, the main branch, position deletes, equality deletes, deletion vectors, name mappings,
//     changed partition specs → Equality deletes by a float, a struct, a list or a map; Avro and ORC files; encryption; initial
//     defaults; the types `variant`, `geometry`, `geography`, `unknown` and `timestamptz_ns`; a table that was copied without
//     rewriting its paths
//   - REST catalogs → A fixed token or OAuth 2 client credentials, nested namespaces → Server-side scan planning and read
//     restrictions. Requests are not signed for AWS, and credentials that the catalog hands out are not used
//   - Delta → Reader versions 1 to 3, column mapping by name or ID, deletion vectors, type widening, `timestampNtz`, classic,
//     multi-part and V2 checkpoints, shallow clones within allowed places → Every other reader feature, such as
//     `catalogManaged`; coordinated commits; collations; the types `variant` and `void`
//   - Both → Parquet in a store or on a mounted file system → Other file systems; decimals of over 38 digits; binary partition
//     values; columns whose names differ only in case; a file that is listed twice; one table attached at two sites, unless
//     `--append` says that the copy has rows of its own
//
// Limit → At most:
//
//   - Files → About five million
//   - Partitions → 50,000
//   - A schema → 8 MiB, and fields nested 40 deep
//   - Iceberg's metadata → 256 MiB
//   - A list of manifests, or a catalog's answer → 64 MiB
//   - Delta's commits since a checkpoint → 2 GiB
//   - A deletion vector → 256 MiB
//   - Partition values and names of delete files → 4 KiB for each data file, and 256 MiB more
//   - Memory to decode a log → As for planning
//
// # Damaged files
//
// Neither format records a file's hash, so three nodes of the site remember the hash that each file was first read with. A job
// that finds other bytes fails and names the file, even after `braid attach` is repeated. A table that is made again, with
// another ID, starts afresh.
//
// A job also checks the CRC of each Parquet page that has one, as Spark's do. Without those, and without checksums in the
// store, a byte that changed before the first read cannot be detected. A Delta checkpoint that is empty, or is Parquet and cut
// short, is ignored.
package lake
