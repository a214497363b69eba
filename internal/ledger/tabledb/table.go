package tabledb

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"braid/internal/base/drift"
	"braid/internal/base/partition"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
)

// A Table is one version of a table, and is a job's only type of input. Loaded and attached tables, outputs and SQL tables
// all have their rows in Loads, which Lists.Scan turns into splits. Do not change what it points to.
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
	// Through has the time before which each site has said that it has delivered everything. It is the present one, whatever the version.
	Through map[piece.Site]time.Time
	// LastDropped has one of the partitions that each site lost in its last drop or revert.
	// It shows that the site loads the table, however few days are kept.
	LastDropped map[piece.Site]string
	// Losers are the sites that have lost rows by any drop or revert. They too load the table, though they may have no rows left.
	Losers []piece.Site
	// Withdrawn are the newest dates that were taken out of the table on purpose, while older ones stayed.
	Withdrawn []string
	// Replaced lists the partitions that were replaced or reverted in the last day, by load. They are in no later version.
	Replaced []Load
	// Attachments are the present ones, whatever the version.
	Attachments []Attachment
	// Widenings are too.
	Widenings drift.Widenings
	// Retention is the present one too.
	Retention Retention
	// FailedLoads are too, and may have been settled; see OpenFailedLoads.
	FailedLoads []FailedLoad
	// Grants are the present ones too. So their positions are this version's only if it was read as the latest.
	Grants Grants `cbor:"-" json:"-"`

	// Partial is set if it is the output of a job that ran without some of its input.
	Partial []Shortfall

	sums     *statSums
	index    *loadIndex
	outlined *lastOutline
	removals []Removal
	Shapes   Shapes       `cbor:"-" json:"-"` // at least as far as this version
	Reading  *Reading     `cbor:"-" json:"-"` // if it is a job's output
	ReadAt   int64        `cbor:"-" json:"-"` // the revision of the ledger, if it was read as the latest version
	Kept     bool         `cbor:"-" json:"-"` // see KeptBy
	Cutoff   piece.Cutoff `cbor:"-" json:"-"` // as a job has pinned it, or is about to
	CutName  string       `cbor:"-" json:"-"` // as a job has pinned it
}

// A Declaration makes jobs wait for late input.
type Declaration struct {
	// Sites must each seal a partition before a job reads it.
	Sites []piece.Site `cbor:"Sites"`
	// SealBy names the partition columns that seals go by, such as "day". If it
	// is empty the table needs no seals.
	SealBy []string `cbor:"SealBy"`
	// Irregular says that sites do not load the table date by date, so a site that
	// lacks a date is not late.
	Irregular bool `cbor:"Irregular,omitempty"`
	// Date names the partition column whose date comes with the nights, in a table that has two dates.
	Date string `cbor:"Date,omitempty"`
	// Watermark, if it has a column, takes the place of all that is guessed from the names of partitions.
	Watermark Watermark `cbor:"300,keyasint,omitzero"`
}

// A Seal says that a site has loaded all of a partition.
type Seal struct {
	Site      piece.Site `cbor:"Site"`
	Partition string     `cbor:"Partition"`
}

// A Load is one site's addition to a table.
type Load struct {
	ID         piece.Owner `cbor:"ID"`
	Site       piece.Site  `cbor:"Site"`
	Loader     piece.Node  `cbor:"Loader"` // that first loaded its rows; a move or a heal keeps it
	Began      time.Time   `cbor:"Began"`
	Since      int64       `cbor:"Since"` // the table's first version with it; 0 until it is committed
	Partitions []Partition `cbor:"Partitions"`
	// Stats bound all its rows. Values has, by partition, those columns of its name that have one value there.
	Stats  []piece.Stats            `cbor:"Stats"`
	Values map[string][]piece.Stats `cbor:"Values,omitempty"`
	Splits SplitList                `cbor:"Splits"`
	// Sources are, until it is committed, the files that it was begun with.
	Sources SourceList `cbor:"Sources"`
	// Files is the same for loads of the same files, and is set from the beginning.
	Files piece.ID `cbor:"Files,omitzero"`
	// Committed is when its rows entered the table, by its site's clock.
	Committed time.Time `cbor:"Committed,omitzero"`
	// Attached is the Since of the attachment whose files it lists, or else 0.
	Attached int64 `cbor:"Attached,omitempty"`
	// Signature is that of the node that committed it.
	Signature pki.Signature `cbor:"Signature"`

	// Options spells the flags with which its files were read.
	Options string `cbor:"Options,omitempty"`
	// Marks has the lowest few hashes of its files' contents and paths, to find it without reading Sources.
	Marks []uint32 `cbor:"Marks,omitempty"`
	// Contents has such a hash of each file's contents, if Marks is just a sample and the files are few (see loadsWithBytes).
	Contents []uint32 `cbor:"Contents,omitempty"`
	// RowMarks does the same for their rows, if the files are few.
	RowMarks []uint32 `cbor:"RowMarks,omitempty"`
	// FileMarks has a hash of every sign by which its files are found in their partitions, if they are few (see partition_index.go).
	FileMarks []uint32 `cbor:"356,keyasint,omitempty"`
	// OwedMarks, of an open load, stand for the files that its command owed when the record was written. Without any, it may owe every file.
	OwedMarks []uint32 `cbor:"430,keyasint,omitempty"`
	// Recurs says that one of its files does. That marks its table as one of snapshots.
	Recurs bool `cbor:"442,keyasint,omitempty"`
	// LastLines has the LastLine of each of its files. Loads from before disk format 15 lack it.
	LastLines LastLines `cbor:"441,keyasint,omitempty"`
	// Replacing says that it was made with --replace, whether or not anything gave way.
	Replacing bool `cbor:"Replacing,omitempty"`
	// Appended says that some of its files would have been refused without --append.
	Appended bool `cbor:"34,keyasint,omitempty"`
	// SharesFolder says that its files lay beside some that another site had loaded.
	SharesFolder bool `cbor:"45,keyasint,omitempty"`
	// Names has the lowest few hashes of its files' names, once it is committed.
	Names []uint32 `cbor:"Names,omitempty"`
	// Run is the command that began it, while it is open. Appends stays while its site's log has it.
	Run
	// First is the table's first version with these rows, if an earlier load had them before they were moved or healed.
	First int64 `cbor:"First,omitempty"`
	// Was has the ids of those earlier loads, the oldest first. Each still selects these rows.
	Was []piece.Owner `cbor:"Was,omitempty"`
	// HeldBy has the heirs that held the rows on their way from the origin to Site.
	HeldBy []piece.Site `cbor:"HeldBy,omitempty"`
	// Corrects has those of its partitions that an heir loaded in the place of another site's rows which had been dropped or had expired.
	Corrects []string `cbor:"Corrects,omitempty"`
	// Healed says that it stands for lost splits, and is no new data.
	Healed bool `cbor:"Healed,omitempty"`
	// StandsFor is the replacement whose rows it healed, if that could be reverted then. It is reverted with it.
	StandsFor piece.Owner `cbor:"StandsFor,omitempty"`
	// Announces says that it only tells of a load to come (see announce.go).
	Announces bool `cbor:"Announces,omitempty"`
	// Listed says that its command's debt is on record (see debt_store.go). Otherwise only its partitions say what it owes.
	Listed bool `cbor:"31,keyasint,omitempty"`
	// Pending is set until it is committed.
	Pending *Pending `cbor:"Pending,omitempty"`
	// Positions are zero unless its site's log has confirmed it.
	Positions Positions `cbor:"400,keyasint,omitzero"`
	// Members counts the users' loads that it was merged from, or is zero (merge.go). Folded is set if it is a fold (fold.go).
	Members int          `cbor:"410,keyasint,omitempty"`
	Folded  []FoldedLoad `cbor:"411,keyasint,omitempty"`
	// InOrder is set in what is left of a merged load once a member has been taken out (separate.go).
	InOrder bool `cbor:"451,keyasint,omitempty"`
	// PartOf is the lost merged load of which it has some files. No version of the table has it (heal_parts.go).
	PartOf piece.Owner `cbor:"450,keyasint,omitempty"`
	// Ends has those of the table's Widenings that its values do not allow, if its site's log has confirmed it.
	Ends drift.Widenings `cbor:"452,keyasint,omitempty"`
	// Judged and Listing are set only in a site's log. They are the version of the table that its commit was checked
	// against, and the bytes of Sources if those are no file.
	Judged  int64  `cbor:"401,keyasint,omitempty"`
	Listing []byte `cbor:"402,keyasint,omitempty"`
	// Unchecked is too. It says that its files may not have been compared with all of that version's.
	Unchecked bool `cbor:"403,keyasint,omitempty"`

	_ struct{} `retired:"Arguments,Asked,ByContent,ByName,ByPath,Count,DelayedUntil,Disks,Folders,Landmarks,Likeness,Places,Roots,Searched,Signs,Supersedes"`

	Hidden []string      `cbor:"-" json:"-"` // the columns, in lower case, that were dropped after its rows came
	key    string        // where the ledger has it
	Parts  []piece.Split `cbor:"-" json:"-"` // if it stands for a site's share of an output or a SQL table; see AddPart

	// isWholeUnit says that Unfolded has made it of a fold which still has all its rows.
	isWholeUnit bool
	// only has, by partition, the rows that Divided has left it.
	only             map[string][]piece.RowRange
	withheld         int   // of its Stats
	created, written int64 // the revisions of its record; the second only while it is open
}

// A Partition sums up the splits of one partition. A table without partitions
// has one, with an empty name.
type Partition struct {
	Name   string `cbor:"Name"`
	Rows   int64  `cbor:"Rows"`
	Bytes  int64  `cbor:"Bytes"`
	Splits int    `cbor:"Splits"`
	Until  int64  `cbor:"Until"` // the table's first version without it; 0 unless dropped
	Files  int    `cbor:"Files,omitempty"`
	// Replaced is set while rows that were replaced can be brought back.
	Replaced *Replacement `cbor:"Replaced,omitempty"`
	// Since is the version in which they were, by undoing the load that Reverts names.
	Since   int64       `cbor:"Since,omitempty"`
	Reverts piece.Owner `cbor:"Reverts,omitempty"`
	// Contents is the sum of its files' contentMarks. It is zero if it was loaded under disk format 11 or less.
	Contents uint32 `cbor:"345,keyasint,omitempty"`
	// Deliveries counts those in which all of an attached partition's files had come by this listing, or a merged load's members, if there were several.
	Deliveries int `cbor:"300,keyasint,omitempty"`
	// Rejected counts those of its Rows that are rejected lines; see piece.RejectedLine.
	Rejected int64 `cbor:"420,keyasint,omitempty"`

	_ struct{} `retired:"Repeated"`
}

func (p Partition) plus(q Partition) Partition {
	p.Rows, p.Bytes, p.Splits, p.Files = p.Rows+q.Rows, p.Bytes+q.Bytes, p.Splits+q.Splits, p.Files+q.Files
	p.Rejected += q.Rejected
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

func (l Load) FirstVersion() int64 { return cmp.Or(l.First, l.Since) }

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

// LineOfIDs gives the value of Was for a load that takes this one's place.
func (l Load) LineOfIDs() []piece.Owner { return append(slices.Clip(l.Was), l.ID) }

// AddPartition adds p into a list that is sorted by name.
func AddPartition(sums []Partition, p Partition) []Partition {
	i, found := findPartition(sums, p.Name)
	if !found {
		sums = slices.Insert(sums, i, Partition{Name: p.Name})
	}
	sums[i] = sums[i].plus(p)
	sums[i].Contents += p.Contents
	return sums
}

func findPartition(sorted []Partition, name string) (int, bool) {
	return slices.BinarySearchFunc(sorted, name, func(p Partition, name string) int { return cmp.Compare(p.Name, name) })
}

func (l Load) Has(partition string) bool {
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
	for _, load := range slices.Concat(typicalLoads(t), t.Loading) {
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
	seen := typesOf(t).Set()
	return slices.DeleteFunc(begun, func(name string) bool {
		defer seen.Add(name)
		return seen.Has(name)
	})
}

// Unsealed lists the seals that are still missing for the given partitions.
func (t Table) Unsealed(partitions []string) (missing []Seal) {
	sealed := map[piece.Site]func(string) bool{}
	for _, site := range t.Sites {
		sealed[site] = t.SealedAt(site)
	}
	for _, p := range partitions {
		name, ok := t.sealName(p)
		for _, site := range t.Sites {
			if ok && !sealed[site](name) {
				missing = append(missing, Seal{site, name})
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

// selects reports whether every column=value of the selector is in a partition, whatever the columns' types.
func selects(selector, name string) bool { return anySelects([]string{selector})(name) }

// anySelects is selects for many names, and reads the selectors only once.
func anySelects(selectors []string) func(name string) bool {
	var asText partition.Types
	var parsed []partition.Partition
	for _, selector := range selectors {
		parsed = append(parsed, asText.Parse(selector))
	}
	return func(name string) bool {
		if slices.Contains(selectors, "") || slices.Contains(selectors, name) {
			return true
		}
		p := asText.Parse(name)
		return slices.ContainsFunc(parsed, func(selector partition.Partition) bool { return selector.Contains(p) })
	}
}

// typesOf gives the types by which a table's partitions are compared.
func typesOf(t Table) partition.Types { return partition.TypesOf(t.Columns) }

func (h Head) types() partition.Types { return partition.TypesOf(h.columnsAt(h.Version)) }

// Head is the record of all that a table has besides its loads and seals.
type Head struct {
	Id   string `cbor:"-" json:"-"` // from its key, and not from its name, which nobody has signed
	Name string `cbor:"Name"`
	// Version is the ledger's revision at the table's last change, and is not stored. A change that
	// guards it cannot know its own revision, and marks what it adds or ends with Version+1: no
	// version of the table lies between the two.
	Version int64   `cbor:"-"`
	Shapes  []shape `cbor:"Shapes"` // the oldest first
	Declaration
	Attachments    []Attachment          `cbor:"Attachments,omitempty"`
	DroppedColumns []droppedColumn       `cbor:"DroppedColumns,omitempty"`
	LastDropped    map[piece.Site]string `cbor:"LastDropped,omitempty"`
	Losers         []piece.Site          `cbor:"Losers,omitempty"`
	FailedLoads    []FailedLoad          `cbor:"Lacks,omitempty"`    // "FailedLoads" had one for each site
	Removals       []Removal             `cbor:"Removals,omitempty"` // the oldest first
	// DroppedLoads are the latest few that were dropped by id, the oldest first.
	DroppedLoads []droppedLoad `cbor:"DroppedLoads,omitempty"`
	Retention    Retention     `cbor:"Retention,omitzero"`
	// DroppedAt is the version in which the whole table was last dropped.
	DroppedAt int64 `cbor:"DroppedAt,omitempty"`
	// Amendments have partitions that are newer than those in their loads' records.
	Amendments []amendment `cbor:"Amendments,omitempty"`
	// BegunBefore stands for the proofs of death of all loads whose ids have an earlier version: such a
	// load is dead unless it has a record, and none can begin any more. It only rises.
	BegunBefore int64 `cbor:"BegunBefore,omitempty"`
	// Widenings are those that every load of the latest columns has allowed, even one that has been dropped since.
	Widenings drift.Widenings `cbor:"270,keyasint,omitempty"`
	Withdrawn []string        `cbor:"257,keyasint,omitempty"`
	// Through is as in Table.
	Through map[piece.Site]time.Time `cbor:"301,keyasint,omitempty"`
	// MissedDrops are the oldest first.
	MissedDrops []MissedDrop `cbor:"450,keyasint,omitempty"`
	// Log is set only in a site's log.
	Log LogHead `cbor:"400,keyasint,omitzero"`

	_ struct{} `retired:"Borrowed,Delayed,Setbacks"`
}

// A shape is a table's columns from one version on.
type shape struct {
	Since   int64          `cbor:"Since"`
	Columns []piece.Column `cbor:"Columns"`
	// Allowed has the Widenings that the table had just before.
	Allowed drift.Widenings `cbor:"1,keyasint,omitempty"`
}

// History holds every version of a table that a job may have pinned. All who read one version
// share its slices.
type History struct {
	Head
	headRevision    int64
	open, Committed []Load `cbor:"-" json:"-"` // by Since
	places          *loadPlaces
	replaced        []Load
	seals           []Seal
	Grants          Grants `cbor:"-" json:"-"`
	// index has the latest version's loads, since nearly every reader wants those.
	index    *loadIndex
	outlined *lastOutline
	sums     *statSums
	// withTail, in a site's view, has the latest version's loads and then those that only the site's log has.
	withTail []Load
	// barrier is that of the change which has guarded this version.
	barrier *Barrier
}

// All goes through the open loads, and then the committed ones.
func (h History) All(yield func(Load) bool) {
	stops := func(load Load) bool { return !yield(load) }
	_ = slices.ContainsFunc(h.open, stops) || slices.ContainsFunc(h.Committed, stops)
}

func (h History) Latest() Table { return h.At(h.Version) }

func (h History) At(version int64) Table {
	t := Table{Version: version, Loading: h.open, Replaced: slices.Clip(h.replaced), index: h.index, outlined: h.outlined}
	if h.withTail != nil && version == h.Version {
		t.Loads = h.withTail
	} else if h.index != nil && (version == h.Version || h.index.since <= version && version < h.Version) {
		t.Loads = slices.Clip(h.index.loads[:committedBy(h.index.loads, version)])
	} else {
		t.Loads = slices.Clip(h.loadsAt(version))
	}
	t.Name, t.Declaration, t.Seals, t.Attachments, t.Losers = h.Name, h.Declaration, h.seals, h.Attachments, h.Losers
	t.LastDropped, t.Retention, t.FailedLoads, t.removals, t.sums = h.LastDropped, h.Retention.Given(t.Loads), h.FailedLoads, h.Removals, h.sums
	t.Columns, t.Widenings, t.Withdrawn, t.Shapes = h.columnsAt(version), h.Widenings, h.Withdrawn, h.Shapes
	t.Through, t.Grants = h.Through, h.Grants
	return t
}

// Shapes are a table's columns in each of its versions.
type Shapes []shape

func (h Head) columnsAt(version int64) []piece.Column { return Shapes(h.Shapes).At(version) }

// At gives one version's.
func (all Shapes) At(version int64) (columns []piece.Column) {
	for _, s := range all {
		if s.Since <= version {
			columns = s.Columns
		}
	}
	return columns
}

// loadsAt gives h.committed itself if a version has all of that unchanged, so that a node need not keep it twice.
func (h History) loadsAt(version int64) []Load {
	differs := func(l Load) bool { return len(l.Partitions) == 0 || !l.isWholeIn(version) }
	if len(h.DroppedColumns) == 0 && !slices.ContainsFunc(h.Committed, differs) {
		return h.Committed
	}
	loads := make([]Load, 0, cap(h.Committed))
	for _, load := range h.Committed {
		if load = load.In(version); len(load.Partitions) > 0 {
			loads = append(loads, h.HideDropped(load, version))
		}
	}
	return loads
}

func (p Partition) HasEnded() bool { return p.Until != 0 }

func (p Partition) IsReplaced() bool { return p.Replaced != nil }

// had reports whether a version of the table has one of a committed load's partitions.
func (l Load) had(p Partition, version int64) bool {
	return max(l.Since, p.Since) <= version && (p.Until == 0 || version < p.Until)
}

func (l Load) isWholeIn(version int64) bool {
	return !slices.ContainsFunc(l.Partitions, func(p Partition) bool { return p.HasEnded() || max(l.Since, p.Since) > version })
}

// In keeps the partitions of a committed load that a version has.
func (l Load) In(version int64) Load {
	if l.isWholeIn(version) {
		return l
	}
	l = l.Only(func(p Partition) bool { return l.had(p, version) })
	for i := range l.Partitions {
		l.Partitions[i].Until, l.Partitions[i].Replaced = 0, nil // a later drop must not change what a pin shows
	}
	return l
}

func PinsOf(tables []Table) (pins []Pin) {
	for _, t := range tables {
		pins = append(pins, Pin{Table: t.Name, Version: t.Version, Reading: t.Reading, Cutoff: t.Cutoff, Published: t.Grants.published(), CutName: t.CutName})
	}
	return pins
}

// IsOutput reports whether the table is a job's output, into which nothing can be loaded.
func (t Table) IsOutput() bool { return t.Reading != nil }
