package tabledb

// This file has what jobs and seals know of loads that failed, and of rows that were dropped. The table is valid without those,
// but it is not what its site meant it to be. A job that may read a failed load's partitions waits; debt.go says until when.
//
// Every job reads these records, so each is bounded. Whatever is left out for that makes a record hold more jobs, and never fewer.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/base/partition"
	"braid/internal/base/period"
	"braid/internal/base/piece"
)

const (
	// LongestPartition is in bytes.
	LongestPartition = 1 << 10
	// failedLoadPartitions is how many partitions a failed load names one by one. With more, it names their dates.
	failedLoadPartitions = 16
	// failedLoadBytes, of those names, is some 250 days. With more, it names only the folders above them.
	failedLoadBytes = 4 << 10
	// Beyond dropsKept drops, or dropsBytes of partitions' names, a site's oldest drops become one.
	dropsKept, dropsBytes = 32, 4 * failedLoadBytes
)

// A FailedLoad says that a site had rows for some partitions which the table lacks: its loads
// failed, or its rows were dropped while others of the date stayed. A drop may be meant, and only warns jobs.
type FailedLoad struct {
	Site    piece.Site `cbor:"Site"`
	Dropped bool       `cbor:"Dropped,omitempty"` // or else a load failed
	// Heir held the dropped rows, if Site had handed them over. Either may make them good.
	Heir piece.Site `cbor:"Heir,omitempty"`
	// Partitions may each lack some columns, which may then have any value. So "" stands for every partition.
	Partitions []string `cbor:"Partitions"`
	// Since is the table's first version with all of it.
	Since int64 `cbor:"Since,omitempty"`
	// Owing tells of some of the site's debts, if the failed load sums those up. A failure without any has no debt on record, so no load pays it.
	Owing []Owing `cbor:"1,keyasint,omitempty"`
	// WasDeclared says that only its removal took the site out of the table's declaration, so nobody has excused it.
	WasDeclared bool `cbor:"2,keyasint,omitempty"`

	_ struct{} `retired:"Announcement,Arguments,At,ByContent,ByName,ByPath,Contents,Count,DelayedUntil,Disks,Folders,Landmarks,Likeness,Names,Needs,Places,Replaces,Roots,Runs,Signs,Unread"`
}

func (s FailedLoad) sumsUp(site piece.Site) bool { return s.Site == site && len(s.Owing) > 0 }

// An Owing tells the user what one loader owes to a partition.
type Owing struct {
	Loader    string `cbor:"1,keyasint,omitempty"`
	Partition string `cbor:"2,keyasint,omitempty"`
	// Files counts the files, and Paths those that were not searched or cannot be loaded.
	Files int `cbor:"3,keyasint,omitempty"`
	Paths int `cbor:"4,keyasint,omitempty"`
	// Example is one of them. Folder holds them all, and is set if there is no example.
	Example string `cbor:"5,keyasint,omitempty"`
	Folder  string `cbor:"6,keyasint,omitempty"`
	// Why and Doubles are those of an OwedPart.
	Why     string `cbor:"7,keyasint,omitempty"`
	Doubles bool   `cbor:"8,keyasint,omitempty"`
}

// AnyDoubles reports whether one of them stands for rows that the table may have twice.
func AnyDoubles(owing []Owing) bool {
	return slices.ContainsFunc(owing, func(o Owing) bool { return o.Doubles })
}

// String gives a clause, such as "loader dock1 owes 2 files of day=2027-01-04, such as /in/day=2027-01-04/a.csv".
func (o Owing) String() string {
	var counts []string
	for _, c := range []struct {
		n    int
		noun string
	}{{o.Files, "file"}, {o.Paths, "unsearched path"}} {
		if c.n == 1 {
			counts = append(counts, "1 "+c.noun)
		} else if c.n > 1 {
			counts = append(counts, fmt.Sprintf("%d %ss", c.n, c.noun))
		}
	}
	text := "loader " + o.Loader
	if o.Loader == "" {
		text = "a loader without a name"
	}
	if text += " owes " + cmp.Or(strings.Join(counts, " and "), "files"); o.Partition != "" {
		text += " of " + o.Partition
	}
	switch {
	case o.Why != "":
		return text + ", since " + o.Why
	case o.Example != "" && o.Files+o.Paths == 1:
		return text + ", " + o.Example
	case o.Example != "":
		return text + ", such as " + o.Example
	case o.Folder != "":
		return text + ", in " + o.Folder
	}
	return text
}

// ForgoCommand spells the command that does without what a loader owes to some partitions. An empty name stands for all.
func ForgoCommand(table, loader string, partitions ...string) string {
	if slices.Contains(partitions, "") {
		partitions = nil
	}
	words := append([]string{"braid", "forgo", table}, partitions...)
	if loader != "" {
		words = append(words, "--loader", loader)
	}
	for i, word := range words {
		if strings.ContainsAny(word, " \t'\"\\$`&|;<>()*?[]{}#~!") {
			words[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(words, " ")
}

// failedLoadOf sums up a site's debts, which are by their loaders' names.
func failedLoadOf(site piece.Site, since int64, debts map[string]Debt, brief func([]string) []string) FailedLoad {
	s := FailedLoad{Site: site, Since: since}
	loaders := slices.Sorted(maps.Keys(debts))
	for _, loader := range loaders {
		s.Partitions = append(s.Partitions, debts[loader].partitions()...)
	}
	groupOf := groupingOf(s.Partitions, failedLoadPartitions)
	for _, loader := range loaders {
		for _, part := range debts[loader].Parts {
			group := groupOf(part.Partition)
			i := slices.IndexFunc(s.Owing, func(o Owing) bool { return o.Loader == loader && o.Partition == group })
			if i >= 0 {
				s.Owing[i].add(part)
			} else if len(s.Owing) < failedLoadPartitions {
				s.Owing = append(s.Owing, Owing{Loader: loader, Partition: group})
				s.Owing[len(s.Owing)-1].add(part)
			}
		}
	}
	s.Partitions = brief(s.Partitions)
	return s
}

func (o *Owing) add(part OwedPart) {
	o.Files, o.Paths = o.Files+len(part.Files)+part.Unlisted, o.Paths+len(part.Unsearched)
	if o.Why = cmp.Or(o.Why, part.Why); part.Doubles && !o.Doubles {
		o.Why, o.Doubles = part.Why, true
	}
	for _, u := range part.Unsearched {
		o.Example = cmp.Or(o.Example, u.Name)
	}
	for _, f := range part.Files {
		o.Example = cmp.Or(o.Example, f.Name)
	}
	if o.Example != "" {
		o.Folder = ""
	} else if part.Folder != "" {
		o.Folder = CommonFolder(o.Folder, part.Folder+"/")
	}
}

// OwingIn tells of a failure in some partitions. It gives one without details if the record has none for those.
func (s FailedLoad) OwingIn(partitions []string) (owing []Owing) {
	asked, failed := overlapsAny(partitions), overlapsAny(s.Partitions)
	i := slices.IndexFunc(s.Partitions, asked)
	if s.Dropped || i < 0 {
		return nil
	}
	if owing = Except(s.Owing, func(o Owing) bool {
		return !asked(o.Partition) || !failed(o.Partition)
	}); len(owing) == 0 {
		return []Owing{{Partition: s.Partitions[i]}}
	}
	return owing
}

func PartitionNames(partitions []Partition) (names []string) {
	for _, p := range partitions {
		names = append(names, p.Name)
	}
	return names
}

// dateOf reduces a partition to its date, if it has one.
func dateOf(partition string) string {
	if p, dated := period.Parse(partition); dated {
		return p.Name
	}
	return partition
}

// Overlap reports whether a row could be in both of two partitions, each of which may lack some columns.
func Overlap(a, b string) bool { return partition.Guess(a).Overlaps(partition.Guess(b)) }

// withDrop adds the record of a drop to those that are open.
func (h History) withDrop(s FailedLoad) Head {
	if s = s.shortened(); len(s.Partitions) == 0 {
		return h.Head
	}
	s.Since = h.Version + 1
	var own, others []FailedLoad
	for _, old := range h.Latest().unsettled() {
		if old.Dropped && old.Site == s.Site && old.Heir == s.Heir {
			own = append(own, old)
		} else {
			others = append(others, old)
		}
	}
	for len(own) >= dropsKept || len(own) > 1 && namesBytes(own) > dropsBytes {
		own[1].Partitions, own[1].Since = slices.Concat(own[0].Partitions, own[1].Partitions), max(own[0].Since, own[1].Since)
		own = append([]FailedLoad{own[1].shortened()}, own[2:]...)
	}
	h.FailedLoads = slices.Concat(others, own, []FailedLoad{s})
	return h.Head
}

func namesBytes(failedLoads []FailedLoad) (size int) {
	for _, s := range failedLoads {
		size += len(strings.Join(s.Partitions, "/"))
	}
	return size
}

// shortened bounds a drop's partitions. Jobs are warned only of dropped rows that have a date, so of too many it keeps the newest.
func (s FailedLoad) shortened() FailedLoad {
	starts := map[string]time.Time{}
	names := slices.Compact(slices.Sorted(slices.Values(s.Partitions)))
	for _, name := range names {
		if p, dated := period.Parse(name); dated && len(names) > failedLoadPartitions {
			starts[p.Name] = p.Start
		} else if dated {
			starts[name] = p.Start
		}
	}
	s.Partitions = nil
	size := 0
	for _, name := range slices.SortedFunc(maps.Keys(starts), func(a, b string) int { return cmp.Or(starts[b].Compare(starts[a]), cmp.Compare(a, b)) }) {
		if size += len(name) + 1; size <= failedLoadBytes {
			s.Partitions = append(s.Partitions, name)
		}
	}
	return s
}

// Brief bounds a list of partitions by leaving columns out of their names. It forgets no partition.
func Brief(partitions []string) []string {
	shortened := func(shorten func(string) string) {
		for i, name := range partitions {
			partitions[i] = shorten(name)
		}
		partitions = slices.Compact(slices.Sorted(slices.Values(partitions)))
	}
	if partitions = slices.Compact(slices.Sorted(slices.Values(partitions))); len(partitions) > failedLoadPartitions {
		shortened(dateOf)
	}
	for len(strings.Join(partitions, "/")) > failedLoadBytes {
		deepest := 0
		for _, name := range partitions {
			deepest = max(deepest, strings.Count(name, "/"))
		}
		shortened(func(name string) string {
			terms := strings.Split(name, "/")
			return strings.Join(terms[:min(len(terms), deepest)], "/")
		})
	}
	return partitions
}

// OpenFailedLoads gives those that are unsettled, except the failures of a site that the table's declaration leaves out.
// Jobs still read such a site's rows, so any that may be there twice stay open.
func (t Table) OpenFailedLoads() []FailedLoad {
	return slices.DeleteFunc(t.unsettled(), func(s FailedLoad) bool {
		return !s.Dropped && !s.WasDeclared && !AnyDoubles(s.Owing) && len(t.Sites) > 0 && !slices.Contains(t.Sites, s.Site)
	})
}

// unsettled gives the failed loads with only the partitions that are not settled. These are what a write must keep, since a site
// that is left out may be declared again.
func (t Table) unsettled() (open []FailedLoad) {
	for _, s := range t.FailedLoads {
		if s.Partitions = Except(s.Partitions, t.settles(s)); len(s.Partitions) > 0 {
			open = append(open, s)
		}
	}
	return open
}

// settles gives the test of whether a partition of a failed load has been sealed or has expired. Dropped rows are also settled
// by any later rows, but a failed load is not: the next hour's files say nothing of those that failed.
func (t Table) settles(s FailedLoad) func(partition string) bool {
	expired, sealed, sealedByHeir := t.OwedInVain(), t.SealedAt(s.Site), t.SealedAt(s.Heir)
	// A seal vouches for the files that a site knew of. It says nothing of what came to light afterwards, such as a file that another site has too.
	heedsSeals := !slices.ContainsFunc(s.Owing, func(o Owing) bool { return o.Why != "" })
	types := typesOf(t)
	reloads := !s.Dropped && t.Retention.Reopened && s.Since > t.Retention.Advanced // it was bringing expired dates back
	return func(partition string) bool {
		refills := func(l Load) bool {
			return (l.Origin() == s.Site || l.Origin() == s.Heir) && s.Since != 0 && s.Since <= l.FirstVersion() &&
				slices.ContainsFunc(l.Partitions, func(p Partition) bool { return p.HasTrueRows() && types.Parse(partition).Contains(types.Parse(p.Name)) })
		}
		return !reloads && expired(partition) || heedsSeals && (sealed(partition) || sealedByHeir(partition)) || s.Dropped && slices.ContainsFunc(t.Loads, refills)
	}
}

// owedPartitions lists the partitions of those that are no drops.
func owedPartitions(failedLoads []FailedLoad) (partitions []string) {
	for _, s := range failedLoads {
		if !s.Dropped {
			partitions = append(partitions, s.Partitions...)
		}
	}
	return partitions
}

// Failures gives a site's open failed loads, without the drops.
func (t Table) Failures(site piece.Site) []FailedLoad {
	t.FailedLoads = slices.DeleteFunc(slices.Clone(t.FailedLoads), func(s FailedLoad) bool { return s.Site != site || s.Dropped })
	return t.OpenFailedLoads()
}
