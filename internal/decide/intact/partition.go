package intact

import (
	"maps"
	"slices"
)

// A partition is judged by itself, since rows that move to another are other rows.
type partition struct {
	name        string
	before, now []File
	gaps        map[uint64]*Gap // by folder
}

// judge gives the gaps that remain, in the order of their folders.
func (p *partition) judge(l Listing, unchanged unchangedBelow, unfinished bool) (left []Gap) {
	markers, vacated := l.Markers, l.Vacated
	p.noteLosses(markers)
	if len(p.gaps) == 0 {
		return nil
	}
	if !unfinished { // or else its new files have not been read
		p.findBytes()
		p.findRotated(l.BeginsWith)
		p.findPaths(vacated)
		p.findCommits(markers, unchanged)
	}
	occupied := map[uint64]bool{}
	for _, f := range p.now {
		occupied[f.Place] = !f.Empty
	}
	for _, gap := range p.sortedGaps() {
		for i, m := range gap.Missing {
			gap.Missing[i].Vacant = m.Vacant || vacated || !occupied[m.Place]
		}
		if len(gap.Missing) > 0 || markers.Lacks(gap.Folder) {
			left = append(left, *gap)
		}
	}
	return left
}

func (p *partition) sortedGaps() (gaps []*Gap) {
	for _, folder := range slices.Sorted(maps.Keys(p.gaps)) {
		gaps = append(gaps, p.gaps[folder])
	}
	return gaps
}

func versionsOf(files []File) map[uint64]bool {
	versions := make(map[uint64]bool, len(files))
	for _, f := range files {
		versions[f.Version] = true
	}
	return versions
}

// noteLosses adds to the gaps each file and marker that has gone. A file that came while there was a gap counts like any other.
func (p *partition) noteLosses(markers Markers) {
	stays, opened := versionsOf(p.now), map[uint64]bool{}
	for _, f := range p.before {
		lost := !f.Empty && !stays[f.Version]
		if p.gaps[f.MarkedIn] == nil && (lost || markers.Lacks(f.MarkedIn)) {
			p.gaps[f.MarkedIn], opened[f.MarkedIn] = &Gap{Partition: p.name, Folder: f.MarkedIn}, true
		}
		if gap := p.gaps[f.MarkedIn]; lost {
			gap.Missing = append(gap.Missing, Missing{Content: f.Content, Place: f.Place, Size: f.Size, FirstRow: f.FirstRow})
		}
	}
	for _, f := range p.before {
		if gap := p.gaps[f.MarkedIn]; f.MarkedIn != 0 && opened[f.MarkedIn] {
			gap.Versions, gap.Contents = append(gap.Versions, f.Version), append(gap.Contents, f.Content)
		}
	}
}

// arrivals has the new files with rows, by their places. A file that has stayed accounts only for itself.
func (p *partition) arrivals() map[uint64]File {
	known, arrivals := versionsOf(p.before), map[uint64]File{}
	for _, f := range p.now {
		if !known[f.Version] && !f.Empty {
			arrivals[f.Place] = f
		}
	}
	return arrivals
}

func (p *partition) strike(isBack func(Missing) bool) {
	for _, gap := range p.sortedGaps() {
		var left []Missing
		for _, m := range gap.Missing {
			if !isBack(m) {
				left = append(left, m)
			}
		}
		gap.Missing = left
	}
}

// findBytes applies rule 1. Equal files each count, so an arrival stands for only one of them, and first for the one at its own path.
func (p *partition) findBytes() {
	arrivals, spare := p.arrivals(), map[uint64]int{}
	p.strike(func(m Missing) bool {
		same := m.Content != 0 && arrivals[m.Place].Content == m.Content
		if same {
			delete(arrivals, m.Place)
		}
		return same
	})
	for _, f := range arrivals {
		spare[f.Content]++
	}
	p.strike(func(m Missing) bool {
		spare[m.Content]--
		return m.Content != 0 && spare[m.Content] >= 0
	})
}

// findRotated applies rule 2 to a log that has grown since the last listing, so that its bytes cannot be found.
func (p *partition) findRotated(beginsWith func(File, Missing) bool) {
	arrivals, present, had := p.arrivals(), map[uint64]bool{}, map[uint64]bool{}
	for _, gap := range p.gaps {
		for _, m := range gap.Missing {
			delete(arrivals, m.Place) // which can account only for the file that was there
		}
	}
	for _, f := range p.before {
		had[f.Content] = true
	}
	byFirstRow := map[uint64][]File{}
	for _, f := range p.now {
		present[f.Place] = true
		if _, arrived := arrivals[f.Place]; arrived && f.FirstRow != 0 && !had[f.Content] {
			byFirstRow[f.FirstRow] = append(byFirstRow[f.FirstRow], f)
		}
	}
	p.strike(func(m Missing) bool {
		i := slices.IndexFunc(byFirstRow[m.FirstRow], func(f File) bool { return present[m.Place] && beginsWith(f, m) })
		if i >= 0 {
			byFirstRow[m.FirstRow] = slices.Delete(byFirstRow[m.FirstRow], i, i+1)
		}
		return i >= 0
	})
}

// findPaths applies the rest of rule 2.
func (p *partition) findPaths(vacated bool) {
	arrivals := p.arrivals()
	p.strike(func(m Missing) bool {
		f, found := arrivals[m.Place]
		return found && (f.Size >= m.Size || f.Whole && !vacated && !m.Vacant)
	})
}

// unchangedBelow has, by the folder of a marker, up to two partitions in which a file below it is as it was last listed.
type unchangedBelow map[uint64][]string

func (u unchangedBelow) add(f File) {
	if some := u[f.MarkedIn]; len(some) < 2 && !slices.Contains(some, f.Partition) {
		u[f.MarkedIn] = append(some, f.Partition)
	}
}

func (u unchangedBelow) inOther(folder uint64, partition string) bool {
	return slices.ContainsFunc(u[folder], func(other string) bool { return other != partition })
}

// mayBeCut reports whether one of some files may be a part of the missing one whose path it has.
func (g Gap) mayBeCut(files []File) bool {
	places := map[uint64]bool{}
	for _, m := range g.Missing {
		places[m.Place] = true
	}
	return slices.ContainsFunc(files, func(f File) bool { return places[f.Place] && !f.Whole })
}

// findCommits applies rule 3. A marker is judged once. Otherwise the loss of the last old file would turn an append into an overwrite.
func (p *partition) findCommits(markers Markers, unchanged unchangedBelow) {
	below, hadBytes, hadVersion := map[uint64][]File{}, map[uint64]bool{}, map[uint64]bool{}
	for _, f := range p.now {
		below[f.MarkedIn] = append(below[f.MarkedIn], f)
	}
	for _, f := range p.before {
		hadBytes[f.Content] = hadBytes[f.Content] || p.gaps[f.MarkedIn] == nil
	}
	for _, gap := range p.gaps {
		for i, version := range gap.Versions {
			hadVersion[version], hadBytes[gap.Contents[i]] = true, true
		}
	}
	for _, gap := range p.gaps {
		files, written := below[gap.Folder], markers[gap.Folder]
		if gap.Folder == 0 || len(files) == 0 || written == gap.Judged {
			continue
		}
		if gap.Judged = written; unchanged.inOther(gap.Folder, p.name) && gap.mayBeCut(files) {
			continue
		}
		if !slices.ContainsFunc(files, func(f File) bool { return f.Changed > written || hadVersion[f.Version] }) &&
			slices.ContainsFunc(files, func(f File) bool { return !f.Empty && !hadBytes[f.Content] }) {
			gap.Missing = nil
		}
	}
}
