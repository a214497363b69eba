package tabledb

// This file makes one load of several small ones, as a batch or a fold does, and takes one of them out again.
//
// Rows are concatenated by partition and never sorted, so each load that a user made, a member, stays a range of a partition's rows.
// The list of sources says which, beside each of the member's files.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/await"
	"braid/internal/ledger/core"
)

// A Member is one partition of a load that has been merged with others.
type Member struct {
	ID    piece.Owner `cbor:"1,keyasint"`
	Began time.Time   `cbor:"2,keyasint"`
	// Row is the place of its first row among the partition's. It means nothing once those have been healed.
	Row  int64 `cbor:"3,keyasint,omitempty"`
	Rows int64 `cbor:"4,keyasint,omitempty"`
}

// A Stretch is some consecutive rows of a split.
type Stretch struct {
	piece.Split
	piece.RowRange
}

// IsWhole reports whether it has all of the split's rows.
func (s Stretch) IsWhole() bool { return s.RowRange == piece.RowRange{Before: s.Rows} }

// A Splicer stores, for an open load at this site, splits that have the rows of some stretches of one partition, in their order.
// Those that it writes have the given columns. It may also give back a whole split, with a new hold.
// Each must have all its copies, as with Files.Replacing.
type Splicer func(ctx context.Context, load piece.Owner, columns []piece.Column, rows []Stretch) ([]piece.Split, error)

// Merges makes loads of the rows that this node's site holds.
type Merges struct {
	Ledger *Ledger
	Splice Splicer
}

// mostMergedFiles and mostMergedSplits leave out of a batch the loads whose records are small beside their lists.
const mostMergedFiles, mostMergedSplits = 256, 64

// MayMerge reports whether a load is like any that its site makes: nothing goes by its own record, as a revert or a heal does.
func (l Load) MayMerge() bool {
	isOdd := func(p Partition) bool { return p.Since != 0 || p.Files == 0 }
	sum := l.Sum()
	return l.Positions.Last != 0 && l.First == 0 && l.Site == l.Origin() && !l.Replacing && len(l.Corrects) == 0 && !slices.ContainsFunc(l.Partitions, isOdd) &&
		(l.Members > 0 || sum.Files <= mostMergedFiles && sum.Splits <= mostMergedSplits)
}

// A mergeKind is equal for loads that may be merged with each other.
type mergeKind struct {
	options                string
	appended, sharesFolder bool
	// shape is the version that brought the columns which their splits fit.
	shape int64
}

// mergeKindIn takes a load of the table, or of a site's log.
func (l Load) mergeKindIn(h History) mergeKind {
	like := mergeKind{options: l.Options, appended: l.Appended, sharesFolder: l.SharesFolder}
	for _, s := range h.Shapes {
		if s.Since <= cmp.Or(l.Judged, l.FirstVersion()) {
			like.shape = s.Since
		}
	}
	return like
}

// Alike groups those of some loads that may be merged, and keeps their order.
func Alike(h History, loads []Load) (groups [][]Load) {
	places := map[mergeKind]int{}
	for _, load := range loads {
		if record, _ := h.Load(load.ID); !load.MayMerge() || record.hasReplaced() {
			continue
		}
		like := load.mergeKindIn(h)
		if _, seen := places[like]; !seen {
			places[like], groups = len(groups), append(groups, nil)
		}
		groups[places[like]] = append(groups[places[like]], load)
	}
	return groups
}

// hasReplaced reports whether a revert may bring some of a record's rows back. Merging the rest would leave a member in two loads.
func (l Load) hasReplaced() bool { return slices.ContainsFunc(l.Partitions, Partition.IsReplaced) }

// A merged is a load whose splits and lists are stored, and that only lacks its record.
type merged struct {
	Load
	draft SourceDraft
}

// build stores the chosen members of some loads, which are alike and the oldest first, for a load that is open.
func (m Merges) build(ctx context.Context, h History, id piece.Owner, from []Load, chosen func(member piece.Owner) bool) (merged, error) {
	contents, err := InParallel(ctx, from, m.contentsOf)
	if err != nil {
		return merged{}, err
	}
	all := newGathering()
	for _, c := range contents {
		if err := all.add(c, chosen); err != nil {
			return merged{}, err
		}
	}
	first, last := from[0], from[len(from)-1]
	slices.Reverse(all.sources) // an offer is compared with the newest files first
	load, err := m.store(ctx, Load{ID: id, Site: first.Site}, h.columnsAt(first.mergeKindIn(h).shape), all)
	if err != nil {
		return merged{}, err
	}
	load.Loader, load.Began, load.Committed, load.Files, load.Members = first.Loader, first.Began, last.Committed, digestOf(all.sources), len(all.ids)
	load.Options, load.Appended, load.SharesFolder, load.HeldBy, load.Positions = first.Options, first.Appended, first.SharesFolder, first.HeldBy, first.Positions
	for _, each := range from {
		load.Positions = Positions{min(load.Positions.First, each.Positions.First), max(load.Positions.Last, each.Positions.Last)}
		load.Ends = slices.Compact(slices.Sorted(slices.Values(slices.Concat(load.Ends, each.Ends))))
	}
	for i, p := range load.Partitions {
		if n := all.members[p.Name]; n > 1 {
			load.Partitions[i].Deliveries = min(n, await.ManyDeliveries)
		}
	}
	return load, nil
}

// store writes the splits and the lists of an open load, each with all its copies.
func (m Merges) store(ctx context.Context, open Load, columns []piece.Column, all gathering) (made merged, _ error) {
	splits, err := all.splice(ctx, m.Splice, open.ID, columns)
	if err != nil {
		return made, err
	}
	replacing := *m.Ledger
	replacing.Files = replacing.Files.Replacing()
	listed, err := replacing.Lists().Write(ctx, open.ID, columns, nil, splits)
	if err != nil {
		return made, err
	}
	if made.Load, made.draft, err = summed(open, all.sources, listed, piece.Regions{}); err != nil {
		return made, err
	}
	return made, made.draft.put(ctx, replacing.Files)
}

// contents are a load's lists. Each source has its Member.
type contents struct {
	Load
	splits  []piece.Split
	sources []Source
}

func (m Merges) contentsOf(ctx context.Context, load Load) (c contents, err error) {
	load.Hidden = nil // a job that has pinned an earlier version may come to read the new load (moved_pin.go)
	c.Load = load
	if c.splits, err = m.Ledger.Lists().WithStats(ctx, load); err != nil {
		return c, err
	}
	c.sources, err = m.Ledger.Sources(ctx, load)
	if load.Members > 0 {
		slices.Reverse(c.sources)
		return c, err
	}
	for i, s := range c.sources {
		at, _ := findPartition(load.Partitions, s.Partition)
		c.sources[i].Fingerprint.Member = &Member{ID: load.ID, Began: load.Began, Rows: load.Partitions[at].Rows}
	}
	return c, err
}

// A gathering has the rows and the files of a merged load so far. Its maps are by partition.
type gathering struct {
	sources []Source
	rows    map[string][]Stretch
	ends    map[string]int64
	members map[string]int
	ids     map[piece.Owner]bool
}

func newGathering() gathering {
	return gathering{rows: map[string][]Stretch{}, ends: map[string]int64{}, members: map[string]int{}, ids: map[piece.Owner]bool{}}
}

func (g *gathering) add(c contents, chosen func(piece.Owner) bool) error {
	splits, counted, placed := map[string][]piece.Split{}, map[string]int64{}, map[LoadPartition]*Member{}
	for _, s := range c.splits {
		splits[s.Partition] = append(splits[s.Partition], s)
	}
	for _, s := range c.sources {
		was := s.Fingerprint.Member
		if was == nil {
			return fmt.Errorf("%w: a file of %s belongs to none of its loads", core.ErrInvalid, c.ID)
		}
		unit := LoadPartition{was.ID, s.Partition}
		if placed[unit] == nil {
			placed[unit], counted[s.Partition] = &Member{was.ID, was.Began, g.ends[s.Partition], was.Rows}, counted[s.Partition]+was.Rows
			if chosen(was.ID) {
				g.take(s.Partition, stretchesOf(splits[s.Partition], piece.RowRange{From: was.Row, Before: was.Row + was.Rows}))
				g.ids[was.ID] = true
			}
		}
		if s.Fingerprint.Member = placed[unit]; chosen(was.ID) {
			g.sources = append(g.sources, s)
		}
	}
	for _, p := range c.Partitions {
		if counted[p.Name] != p.Rows || rowsIn(splits[p.Name]) != p.Rows {
			return fmt.Errorf("%w: the lists of %s do not have the %d rows of %s", core.ErrInvalid, c.ID, p.Rows, partitionWords(p.Name))
		}
	}
	return nil
}

// take adds one member's rows.
func (g *gathering) take(partition string, rows []Stretch) {
	all := g.rows[partition]
	for _, s := range rows {
		if n := len(all); n > 0 && all[n-1].File == s.File && all[n-1].Before == s.From {
			all[n-1].Before = s.Before
		} else {
			all = append(all, s)
		}
		g.ends[partition] += s.Len()
	}
	g.rows[partition], g.members[partition] = all, g.members[partition]+1
}

func (g *gathering) splice(ctx context.Context, splice Splicer, id piece.Owner, columns []piece.Column) (all []piece.Split, _ error) {
	for _, partition := range slices.Sorted(maps.Keys(g.rows)) {
		splits, err := splice(ctx, id, columns, g.rows[partition])
		if err != nil {
			return nil, fmt.Errorf("merge the splits of %s: %w", partitionWords(partition), err)
		} else if rows := rowsIn(splits); rows != g.ends[partition] {
			return nil, fmt.Errorf("the merged splits of %s have %d rows, and not %d", partitionWords(partition), rows, g.ends[partition])
		}
		for _, s := range splits {
			s.Partition = partition
			all = append(all, s)
		}
	}
	return all, nil
}

// stretchesOf finds a range of the rows of one partition's splits.
func stretchesOf(splits []piece.Split, rows piece.RowRange) (found []Stretch) {
	for _, s := range splits {
		if own := rows.Within(s.Rows); own.Len() > 0 {
			found = append(found, Stretch{s, own})
		}
		rows = rows.Shifted(-s.Rows)
	}
	return found
}

func rowsIn(splits []piece.Split) (rows int64) {
	for _, s := range splits {
		rows += s.Rows
	}
	return rows
}

// MembersOf gives the loads that a merged one was made of, the oldest first, for a listing. Their bytes are their share of its own.
func (m Merges) MembersOf(ctx context.Context, load Load) (members []Load, _ error) {
	if load.Members == 0 {
		return []Load{load}, nil
	}
	sources, err := m.Ledger.Sources(ctx, load)
	places := map[piece.Owner]int{}
	for _, s := range slices.Backward(sources) {
		of := cmp.Or(s.Fingerprint.Member, &Member{ID: load.ID, Began: load.Began})
		if _, listed := places[of.ID]; !listed {
			member := load
			member.ID, member.Began, member.Partitions, member.Members = of.ID, of.Began, nil, 0
			places[of.ID], members = len(members), append(members, member)
		}
		member, share := &members[places[of.ID]], Partition{Name: s.Partition, Files: 1}
		if at, _ := findPartition(load.Partitions, s.Partition); !member.Has(s.Partition) && of.Rows > 0 {
			whole := load.Partitions[at]
			share.Rows, share.Bytes = of.Rows, int64(float64(whole.Bytes)*float64(of.Rows)/float64(whole.Rows))
		}
		member.Partitions = AddPartition(member.Partitions, share)
	}
	return members, err
}
