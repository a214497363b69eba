package tabledb

// This file finds, among a partition's loads, the few whose files resemble offered ones. With hundreds of shippers a partition has
// 100,000 loads by the evening, and a load must not read the list of each. See journal/ingest-quick-gains.md.
//
// The record of a small load has a short hash of every sign by which offer.go looks for one of its files. Each hash takes in
// the file's partition. A load whose record has none, because it is large or old, is always read.

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"braid/internal/base/piece"
)

const (
	// mostIndexedFiles adds at most a kilobyte to a record. Marks then has every file's path and bytes too.
	mostIndexedFiles = 15
	// mostLookups bounds the files of an offer that are looked up one by one. With more, it is as quick to read the whole partition.
	mostLookups = 4096
)

func markIn(partition string, hash uint64) uint32 { return uint32(mark(partition, hash, nil)) }

// unindexedMark stands in a table's index for the loads of a partition that have no FileMarks.
func unindexedMark(partition string) uint32 { return markIn(partition, 0) }

// signs lists the hashes by which a file and its other versions find each other. An empty file is a version of nothing.
func (s Source) signs() []uint64 {
	hashes := append([]uint64{binary.BigEndian.Uint64(s.ID[:])}, s.Fingerprint.Paths...)
	if s.Fingerprint.Empty {
		return append(hashes, s.contentHash())
	}
	for _, c := range cluesOf(s) {
		hashes = append(hashes, c.hash)
	}
	return hashes
}

// fileMarksOf gives the value of Load.FileMarks.
func fileMarksOf(sources []Source) (marks []uint32) {
	if len(sources) > mostIndexedFiles || slices.ContainsFunc(sources, func(s Source) bool { return s.Fingerprint.Tombstone || len(s.Fingerprint.Paths) > 1 }) {
		return nil
	}
	for _, s := range sources {
		hashes := append(s.signs(), uint64(s.Fingerprint.RealFolder))
		if s.Fingerprint.Folder != 0 && !s.Fingerprint.Empty {
			hashes = append(hashes, s.Fingerprint.Folder)
		}
		for _, hash := range hashes {
			marks = append(marks, markIn(s.Partition, hash))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(marks)))
}

// A lookup asks for the newest few of a site's loads that have a mark in a partition.
type lookup struct {
	partition string
	left      int
}

// A search chooses the loads to compare an offer with.
type search struct {
	site    piece.Site
	lookups map[uint32][]*lookup
	// anywhere has the marks that choose any load. Those that are false choose none that the lookups cover.
	anywhere map[uint32]bool
	// covered has the stored names of the offer's partition, if it has just one.
	covered scope
	// folders has the RealFolder of each offered file.
	folders []uint64
}

// loadsToCompare is LoadsLike without the site's loads of the offer's partitions that could not change what becomes of a file.
// It may leave out some that matter in rare cases, which comparison.needsEveryLoad tells of.
func loadsToCompare(t Table, site piece.Site, offer Offer) []Load {
	if !mayUseIndex(t, site, offer) {
		return LoadsLike(t, offer)
	}
	offer.types = typesOf(t)
	s := newSearch(site, offer, typicalLoads(t))
	var loads []Load
	last := len(t.Loads)
	for m := range t.index.newestWith(slices.AppendSeq(slices.Collect(maps.Keys(s.lookups)), maps.Keys(s.anywhere))) {
		if place := int(m.place); place < len(t.Loads) && s.chooses(&t.Loads[place], m.mark) && place != last {
			loads, last = append(loads, t.Loads[place]), place
		}
	}
	slices.Reverse(loads)
	return loads
}

func newSearch(site piece.Site, offer Offer, typical []Load) *search {
	s := &search{site: site, lookups: map[uint32][]*lookup{}, anywhere: map[uint32]bool{}, covered: scope{}}
	offered, byPartition := offer.partitions(), map[string][]Source{}
	for _, name := range lowest(namesOf(offer.Sources)) {
		s.anywhere[name] = false
	}
	for _, source := range offer.Sources {
		name, _ := offered.Find(source.Partition)
		byPartition[name] = append(byPartition[name], source)
		for _, hash := range slices.Concat(source.Fingerprint.Paths, source.Fingerprint.Sample) {
			s.anywhere[uint32(hash)] = false
		}
	}
	s.anywhere[sampledMark] = true
	for _, source := range offer.Sources {
		if folder := uint64(source.Fingerprint.RealFolder); !slices.Contains(s.folders, folder) {
			s.folders = append(s.folders, folder)
		}
		s.anywhere[source.contentMark()] = true
		s.anywhere[Source{ID: source.ID}.contentMark()] = true
	}
	for _, load := range typical {
		for _, p := range load.Partitions {
			if name, found := offered.Find(p.Name); found && !s.covered[p.Name] {
				s.covered[p.Name], s.anywhere[unindexedMark(p.Name)] = true, true
				s.lookFor(p.Name, byPartition[name], offer)
			}
		}
	}
	if len(byPartition) > 1 { // a file of one may have the path or the rows of a file of another
		clear(s.covered)
	}
	return s
}

// lookFor asks for as many loads as a comparison would use.
func (s *search) lookFor(partition string, sources []Source, offer Offer) {
	ask := func(loads int, hashes ...uint64) {
		for _, hash := range hashes {
			mark := markIn(partition, hash)
			if !slices.ContainsFunc(s.lookups[mark], func(l *lookup) bool { return l.partition == partition && l.left >= loads }) {
				s.lookups[mark] = append(s.lookups[mark], &lookup{partition, loads})
			}
		}
	}
	ask(mostCandidates, offer.shared...)
	ask(1, s.folders...) // see mayHaveBecome
	for _, source := range sources {
		ask(mostCandidates, slices.Concat(source.signs(), source.sought())...)
	}
}

// chooses is asked of each mark that a load has, the newest load first.
func (s *search) chooses(load *Load, mark uint32) (chosen bool) {
	here := load.Origin() == s.site
	for _, l := range s.lookups[mark] {
		if here && l.left > 0 && load.Has(l.partition) {
			l.left, chosen = l.left-1, true
		}
	}
	always, wanted := s.anywhere[mark]
	isCovered := here && len(load.FileMarks) > 0 && len(load.Partitions) == 1 && s.covered[load.Partitions[0].Name]
	return chosen || always || wanted && !isCovered
}

// compareIn compares an offer with a table.
func (o Offer) compareIn(ctx context.Context, l *Ledger, t Table, site piece.Site) (*comparison, error) {
	if o.shared = pathsOfOtherSites(t, site, o.Present); !mayUseIndex(t, site, o) {
		return o.compareWithAll(ctx, l, t, site)
	}
	o.sieve = sieveOf(o)
	c, err := l.compareWith(ctx, loadsToCompare(t, site, o), site, o)
	if err != nil {
		return nil, err
	} else if c.needsEveryLoad() {
		return o.compareWithAll(ctx, l, t, site)
	}
	return c, c.findDeparted(t, func(loads []Load, folders []uint32) ([][]Source, error) {
		return sourceReader{l}.inFolders(ctx, loads, folders)
	})
}

func (o Offer) compareWithAll(ctx context.Context, l *Ledger, t Table, site piece.Site) (*comparison, error) {
	o.sieve = nil
	return l.compareWith(ctx, LoadsLike(t, o), site, o)
}

func mayUseIndex(t Table, site piece.Site, offer Offer) bool {
	return isIndexed(t) && len(offer.Replace) == 0 && len(offer.Sources)+len(offer.shared) <= mostLookups &&
		!slices.ContainsFunc(typicalLoads(t), func(load Load) bool { return load.inheritedBy(site) })
}

// needsEveryLoad reports whether the loads that the index chose may be too few. A file that seems to be a rotated
// log is judged by its folder's last load, which the index finds only for the offer's own folders and partitions.
func (c *comparison) needsEveryLoad() bool {
	return c.mayHaveMovedFolder() || len(c.beginnings(c.Sources)) > 0
}

// mayHaveMovedFolder reports whether files that have left other folders than the offer's may matter (see foldersNow).
func (c *comparison) mayHaveMovedFolder() bool {
	hasFolder, hasMoved := false, false
	for i := range c.Sources {
		s := &c.Sources[i]
		hasFolder, hasMoved = hasFolder || c.isJudgedByFolder(s), hasMoved || c.same[s] == nil && !s.Fingerprint.Empty && c.byPlace[placeOf(*s)] != nil
	}
	return hasFolder && hasMoved
}

// offerOf stands for some findings in a search, which goes by their paths and bytes. Its files pass for empty, since
// only those are looked up by their bytes as well as found by Marks.
func offerOf(found []Finding) (offer Offer) {
	for _, f := range found {
		offer.Sources = slices.Grow(offer.Sources, len(f.Listed))
		for _, file := range f.Listed {
			s := Source{ID: file.Content, Partition: f.Partition, Fingerprint: Fingerprint{Content: file.Content, Paths: []uint64{file.Path}, Empty: true}}
			offer.Sources = append(offer.Sources, s)
		}
	}
	return offer
}
