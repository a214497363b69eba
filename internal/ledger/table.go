package ledger

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"braid/internal/piece"
	"braid/internal/pki"
)

// A Table is one version of a table. Do not change what it points to.
type Table struct {
	Name    string
	Version int64
	Columns []piece.Column
	Declaration
	// Loads are committed, and list only the partitions that this version has.
	Loads []Load
	// Loading are the loads that have begun and not ended.
	Loading []Load
	Seals   []Seal
	// LastDropped has one of the partitions that each site lost when partitions were last dropped
	// at all sites. It shows that the site loads the table, however few days are kept.
	LastDropped map[piece.Site]string
	// Losers are the sites that have lost rows by any drop or revert. They too load the table, though they may have no rows left.
	Losers []piece.Site
	// Replaced lists the partitions that were replaced or reverted in the last day, by load. They are in no later version.
	Replaced []Load
	// Attachments are the present ones, whatever the version.
	Attachments []Attachment
	// Retention is the present one too.
	Retention Retention
	// Setbacks are too, and may have been made good; see OpenSetbacks.
	Setbacks []Setback

	// Partial is set if it is the output of a job that ran without some of its input.
	Partial []Shortfall

	sums     *statSums
	removals []Removal
	reading  *Reading   // if it is a job's output
	readAt   int64      // the revision of the ledger, if it was read as the latest version
	added    []Addition // if it has loads of later versions too
}

// A Declaration makes jobs wait for late input.
type Declaration struct {
	// Sites must each seal a partition before a job reads it.
	Sites []piece.Site
	// SealBy names the partition columns that seals go by, such as "day". If it
	// is empty the table needs no seals.
	SealBy []string
	// Irregular says that sites do not load the table date by date, so a site that
	// lacks a date is not late.
	Irregular bool `cbor:",omitempty"`
}

// A Seal says that a site has loaded all of a partition.
type Seal struct {
	Site      piece.Site
	Partition string
}

// A Load is one site's addition to a table.
type Load struct {
	ID         piece.Owner
	Site       piece.Site
	Loader     piece.Node // that first loaded its rows; a move or a heal keeps it
	Began      time.Time
	Since      int64 // the table's first version with it; 0 until it is committed
	Partitions []Partition
	// Stats bound all its rows. Values has, by partition, those columns of its name that have one value there.
	Stats  []piece.Stats
	Values map[string][]piece.Stats `cbor:",omitempty"`
	Splits SplitList
	// Sources are, until it is committed, the files that it was begun with.
	Sources SourceList
	// Files is the same for loads of the same files, and is set from the beginning.
	Files piece.ID `cbor:",omitzero"`
	// Committed is when its rows entered the table, by its site's clock.
	Committed time.Time `cbor:",omitzero"`
	// Attached is the Since of the attachment whose files it lists, or else 0.
	Attached int64 `cbor:",omitempty"`
	// Signature is that of the node that committed it.
	Signature pki.Signature

	// Options spells the flags with which its files were read.
	Options string `cbor:",omitempty"`
	// Marks has the lowest few hashes of its files' contents and paths, to find it without reading Sources.
	Marks []uint32 `cbor:",omitempty"`
	// Contents has such a hash of each file's contents, if Marks is just a sample and the files are few (see loadsWithBytes).
	Contents []uint32 `cbor:",omitempty"`
	// RowMarks does the same for their rows, if the files are few.
	RowMarks []uint32 `cbor:",omitempty"`
	// Replacing says that it was made with --replace, whether or not anything gave way.
	Replacing bool `cbor:",omitempty"`
	// Asked is a version that the table had before its command began. It is 0 if the load may repeat another command of its site.
	Asked int64 `cbor:",omitempty"`
	// Names has the lowest few hashes of its files' names, once it is committed.
	Names []uint32 `cbor:",omitempty"`
	// Command has only its files' digests and its Disks by then.
	Command
	// First is the table's first version with these rows, if an earlier load had them before they were moved or healed.
	First int64 `cbor:",omitempty"`
	// Was has the ids of those earlier loads, the oldest first. Each still selects these rows.
	Was []piece.Owner `cbor:",omitempty"`
	// HeldBy has the heirs that held the rows on their way from the origin to Site.
	HeldBy []piece.Site `cbor:",omitempty"`
	// Corrects has those of its partitions that an heir loaded in the place of another site's rows which had been dropped or had expired.
	Corrects []string `cbor:",omitempty"`
	// Healed says that it stands for lost splits, and is no new data.
	Healed bool `cbor:",omitempty"`
	// StandsFor is the replacement whose rows it healed, if that could be reverted then. It is reverted with it.
	StandsFor piece.Owner `cbor:",omitempty"`
	// Supersedes has the Files of loads that were open when it was committed, and whose files it had too.
	Supersedes []piece.ID `cbor:",omitempty"`
	// Announces says that it only tells of a load to come (see announce.go), and Searched that the loader has found its files.
	Announces bool `cbor:",omitempty"`
	Searched  bool `cbor:",omitempty"`
	// Pending is set until it is committed.
	Pending *pending `cbor:",omitempty"`

	hidden []string      // the columns, in lower case, that were dropped after its rows came
	key    string        // where the ledger has it
	parts  []piece.Split // if it stands for a site's share of a job's output

	created, written int64 // the revisions of its record; the second only while it is open
}

// A Partition sums up the splits of one partition. A table without partitions
// has one, with an empty name.
type Partition struct {
	Name        string
	Rows, Bytes int64
	Splits      int
	Until       int64 // the table's first version without it; 0 unless dropped
	Files       int   `cbor:",omitempty"`
	// Replaced is set while rows that were replaced can be brought back.
	Replaced *Replacement `cbor:",omitempty"`
	// Since is the version in which they were, by undoing the load that Reverts names.
	Since   int64       `cbor:",omitempty"`
	Reverts piece.Owner `cbor:",omitempty"`
	// Repeated says of an open load that a later command has loaded all that it found of the partition in the same place.
	Repeated bool `cbor:",omitempty"`
}

func (p Partition) plus(q Partition) Partition {
	p.Rows, p.Bytes, p.Splits, p.Files = p.Rows+q.Rows, p.Bytes+q.Bytes, p.Splits+q.Splits, p.Files+q.Files
	return p
}

// Sum adds up a load's partitions.
func (l Load) Sum() (sum Partition) {
	for _, p := range l.Partitions {
		sum = sum.plus(p)
	}
	return sum
}

// Only is the load with just some of its partitions.
func (l Load) Only(keep func(Partition) bool) Load {
	l.Partitions = slices.DeleteFunc(slices.Clone(l.Partitions), func(p Partition) bool { return !keep(p) })
	return l
}

func (l Load) first() int64 { return cmp.Or(l.First, l.Since) }

// Origin is the site that loaded the rows. Site holds them, and differs once they have been handed to an heir.
func (l Load) Origin() piece.Site {
	if l.Loader == "" {
		return l.Site
	}
	return l.Loader.Site()
}

// knownAt reports whether a site may find the load's files in its own folders: it loaded them, or took over from the site that did.
func (l Load) knownAt(site piece.Site) bool { return l.Origin() == site || l.inheritedBy(site) }

// inheritedBy reports whether a site has been handed the rows by another, even if it has handed them on since.
func (l Load) inheritedBy(site piece.Site) bool {
	return l.Origin() != site && (l.Site == site || slices.Contains(l.HeldBy, site))
}

// AnswersTo reports whether the load has an id, or had it before it was moved or healed.
func (l Load) AnswersTo(id piece.Owner) bool { return l.ID == id || slices.Contains(l.Was, id) }

// lineOfIDs gives the value of Was for a load that takes this one's place.
func (l Load) lineOfIDs() []piece.Owner { return append(slices.Clip(l.Was), l.ID) }

// addPartition adds p into a list that is sorted by name.
func addPartition(sums []Partition, p Partition) []Partition {
	i, found := findPartition(sums, p.Name)
	if !found {
		sums = slices.Insert(sums, i, Partition{Name: p.Name})
	}
	sums[i] = sums[i].plus(p)
	return sums
}

func findPartition(sorted []Partition, name string) (int, bool) {
	return slices.BinarySearchFunc(sorted, name, func(p Partition, name string) int { return cmp.Compare(p.Name, name) })
}

func (l Load) has(partition string) bool {
	_, found := findPartition(l.Partitions, partition)
	return found
}

// Begun lists the partitions, in the columns of SealBy, that any site has
// loaded, is loading or has sealed.
func (t Table) Begun() []string {
	if len(t.SealBy) == 0 {
		return nil
	}
	var begun []string
	for _, load := range slices.Concat(t.Loads, t.Loading) {
		for _, p := range load.Partitions {
			if name, ok := t.sealName(p.Name); ok {
				begun = append(begun, name)
			}
		}
	}
	for _, seal := range t.Seals {
		begun = append(begun, seal.Partition)
	}
	slices.Sort(begun)
	return slices.Compact(begun)
}

// Unsealed lists the seals that are still missing for the given partitions.
func (t Table) Unsealed(partitions []string) (missing []Seal) {
	for _, p := range partitions {
		name, ok := t.sealName(p)
		for _, site := range t.Sites {
			if seal := (Seal{site, name}); ok && !slices.Contains(t.Seals, seal) {
				missing = append(missing, seal)
			}
		}
	}
	return missing
}

// sealName reduces "region=eu/day=4" to "day=4", if the table is sealed by day.
func (d Declaration) sealName(partition string) (name string, ok bool) {
	var kept []string
	for _, column := range d.SealBy {
		for term := range strings.SplitSeq(partition, "/") {
			if c, value, _ := strings.Cut(term, "="); strings.EqualFold(c, column) {
				kept = append(kept, column+"="+value)
				break
			}
		}
	}
	return strings.Join(kept, "/"), len(kept) > 0 && len(kept) == len(d.SealBy)
}

// selects reports whether every column=value of the selector is in the partition.
func selects(selector, partition string) bool {
	for want := range strings.SplitSeq(selector, "/") {
		// The first test is only quicker, and most names fail it.
		if want != "" && (!strings.Contains(partition, want) || !slices.Contains(strings.Split(partition, "/"), want)) {
			return false
		}
	}
	return true
}

// head is the record of all that a table has besides its loads and seals.
type head struct {
	id   string // from its key, and not from its name, which nobody has signed
	Name string
	// Version is the ledger's revision at the table's last change, and is not stored. A change that
	// guards it cannot know its own revision, and marks what it adds or ends with Version+1: no
	// version of the table lies between the two.
	Version int64   `cbor:"-"`
	Shapes  []shape // the oldest first
	Declaration
	Attachments    []Attachment          `cbor:",omitempty"`
	DroppedColumns []droppedColumn       `cbor:",omitempty"`
	LastDropped    map[piece.Site]string `cbor:",omitempty"`
	Losers         []piece.Site          `cbor:",omitempty"`
	Setbacks       []Setback             `cbor:"Lacks,omitempty"` // "Setbacks" had one for each site
	Removals       []Removal             `cbor:",omitempty"`      // the oldest first
	// Delayed is from earlier releases, which kept only the version after each site's last delayed notice; see overlooked.go.
	Delayed map[piece.Site]int64 `cbor:",omitempty"`
	// Borrowed has, for a site, the last version with a new load that may have the bytes of files which the site owed; see borrowed.go.
	Borrowed map[piece.Site]int64 `cbor:",omitempty"`
	// DroppedLoads are the latest few that were dropped by id, the oldest first.
	DroppedLoads []droppedLoad `cbor:",omitempty"`
	Retention    Retention     `cbor:",omitzero"`
	// DroppedAt is the version in which the whole table was last dropped.
	DroppedAt int64 `cbor:",omitempty"`
	// Amendments have partitions that are newer than those in their loads' records.
	Amendments []amendment `cbor:",omitempty"`
	// BegunBefore stands for the proofs of death of all loads whose ids have an earlier version: such a
	// load is dead unless it has a record, and none can begin any more. It only rises.
	BegunBefore int64 `cbor:",omitempty"`
}

// A shape is a table's columns from one version on.
type shape struct {
	Since   int64
	Columns []piece.Column
}

// history holds every version of a table that a job may have pinned. All who read one version
// share its slices.
type history struct {
	head
	headRevision int64
	loads        []Load // by Since
	places       map[piece.Owner]int
	seals        []Seal
	// present has the latest version's lists of loads, since nearly every reader wants those.
	present *Table
	sums    *statSums
}

func (h history) latest() Table { return h.at(h.Version) }

func (h history) at(version int64) Table {
	var t Table
	if h.present != nil && h.present.Version == version {
		t = *h.present
	} else {
		t = h.loadsAt(version)
	}
	t.Name, t.Declaration, t.Seals, t.Attachments, t.Losers = h.Name, h.Declaration, h.seals, h.Attachments, h.Losers
	t.LastDropped, t.Retention, t.Setbacks, t.removals, t.sums = h.LastDropped, h.Retention.given(t.Loads), h.Setbacks, h.Removals, h.sums
	t.Columns = h.columnsAt(version)
	return t
}

func (h head) columnsAt(version int64) (columns []piece.Column) {
	for _, s := range h.Shapes {
		if s.Since <= version {
			columns = s.Columns
		}
	}
	return columns
}

func (h history) loadsAt(version int64) Table {
	t := Table{Version: version, Loads: make([]Load, 0, len(h.loads))}
	for _, load := range h.loads {
		if load.Since == 0 {
			t.Loading = append(t.Loading, load)
			continue
		}
		if slices.ContainsFunc(load.Partitions, Partition.isReplaced) {
			t.Replaced = append(t.Replaced, load.Only(Partition.isReplaced))
		}
		if load = load.in(version); len(load.Partitions) > 0 {
			t.Loads = append(t.Loads, h.hideDropped(load, version))
		}
	}
	t.Loads, t.Loading, t.Replaced = slices.Clip(t.Loads), slices.Clip(t.Loading), slices.Clip(t.Replaced)
	return t
}

func (p Partition) hasEnded() bool { return p.Until != 0 }

func (p Partition) isReplaced() bool { return p.Replaced != nil }

// had reports whether a version of the table has one of a committed load's partitions.
func (l Load) had(p Partition, version int64) bool {
	return max(l.Since, p.Since) <= version && (p.Until == 0 || version < p.Until)
}

// in keeps the partitions of a committed load that a version has.
func (l Load) in(version int64) Load {
	if !slices.ContainsFunc(l.Partitions, func(p Partition) bool { return p.hasEnded() || max(l.Since, p.Since) > version }) {
		return l
	}
	l = l.Only(func(p Partition) bool { return l.had(p, version) })
	for i := range l.Partitions {
		l.Partitions[i].Until, l.Partitions[i].Replaced = 0, nil // a later drop must not change what a pin shows
	}
	return l
}

func pinsOf(tables []Table) (pins []Pin) {
	for _, t := range tables {
		pins = append(pins, Pin{Table: t.Name, Version: t.Version, Reading: t.reading})
	}
	return pins
}

// IsOutput reports whether the table is a job's output, into which nothing can be loaded.
func (t Table) IsOutput() bool { return t.reading != nil }
