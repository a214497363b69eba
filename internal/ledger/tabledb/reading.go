package tabledb

import (
	"context"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// A Reading fixes which output a job reads, and where it reads each part.
type Reading struct {
	_        struct{}    `was:"array"`
	Attempt  piece.Owner `cbor:"1,keyasint"`
	Manifest core.Blob   `cbor:"2,keyasint"`
	// Avoid lists the sites that were leaving, dark or short of parts, the worst last. A part is
	// read at its first other site, or else at the least bad.
	Avoid []piece.Site `cbor:"3,keyasint"`
	// Except lists the parts that the site so chosen was found to lack.
	Except []PartAt `cbor:"4,keyasint"`
	// Segments is set in place of all those for a SQL table that has a log.
	Segments *SegmentPin `cbor:"5,keyasint,omitempty"`
	// Seen goes with Segments until the table has been pinned.
	Seen LogState `cbor:"-" json:"-"`
}

// A LogState is what a SQL table's log was like when it was read.
type LogState struct {
	// These are the revisions at which a commit was last added, and last taken away.
	Written, Trimmed int64
	// Sources changes when one of the table's columns gains a source.
	Sources string
}

// Log gives nil unless this is the reading of a SQL table that has a log.
func (r *Reading) Log() *SegmentPin {
	if r == nil {
		return nil
	}
	return r.Segments
}

// AddPart has a site read one more file of an output or a SQL table. The file has its Owner, and so many rows and bytes that count.
func AddPart(loads []Load, site piece.Site, part piece.Split, rows, bytes int64) []Load {
	i := slices.IndexFunc(loads, func(l Load) bool { return l.Site == site })
	if i < 0 {
		i, loads = len(loads), append(loads, Load{ID: piece.Owner("parts-" + site), Site: site})
	}
	loads[i].Parts = append(loads[i].Parts, part)
	loads[i].Partitions = AddPartition(loads[i].Partitions, Partition{Rows: rows, Bytes: bytes, Splits: 1})
	return loads
}

// A PartAt says where one part is read.
type PartAt struct {
	_    struct{}   `was:"array"`
	Part piece.Hash `cbor:"1,keyasint"`
	Site piece.Site `cbor:"2,keyasint"`
}

// FirstChoice picks, among the sites that hold a part, the one at which it is read unless it is an exception.
func FirstChoice(holders, avoid []piece.Site) piece.Site {
	return slices.MinFunc(holders, func(a, b piece.Site) int { return slices.Index(avoid, a) - slices.Index(avoid, b) })
}

// Chooser returns a function that says where a part is read.
func (r *Reading) Chooser() func(piece.Part) piece.Site {
	except := map[piece.Hash]piece.Site{}
	for _, e := range r.Except {
		except[e.Part] = e.Site
	}
	return func(part piece.Part) piece.Site {
		if site := except[part.Hash]; slices.Contains(part.Sites, site) {
			return site
		}
		return FirstChoice(part.Sites, r.Avoid)
	}
}

// ReadsAlike reports whether two readings of one output read each part at the same site.
func (t Table) ReadsAlike(u Table) bool {
	return slices.EqualFunc(t.Loads, u.Loads, func(a, b Load) bool {
		return a.Site == b.Site && slices.EqualFunc(a.Parts, b.Parts, func(p, q piece.Split) bool { return p.Hash == q.Hash })
	})
}

// A SegmentPin is the Reading of a table that has a log.
type SegmentPin struct {
	Table   JobID `cbor:"1,keyasint"`
	Version int64 `cbor:"2,keyasint"`
	// Runs has, for each site, pairs of the first place and the length of each run of the version's segments that it reads.
	// It is nil until they have been chosen.
	Runs map[piece.Site][]int `cbor:"3,keyasint,omitempty"`
	// Count and Rows sum up all segments of the version. Once no open job holds that, they show whether it is still whole.
	Count int   `cbor:"4,keyasint,omitempty"`
	Rows  int64 `cbor:"5,keyasint,omitempty"`
}

// Places lists the segments that a site reads.
func (p *SegmentPin) Places(site piece.Site) (places []int) {
	for run := range slices.Chunk(p.Runs[site], 2) {
		for i := range run[len(run)-1] {
			places = append(places, run[0]+i)
		}
	}
	return places
}

// AllPlaces lists those of all sites, in order.
func (p *SegmentPin) AllPlaces() (places []int) {
	for site := range p.Runs {
		places = append(places, p.Places(site)...)
	}
	slices.Sort(places)
	return places
}

// ScanParts is Lists.Scan for a load that has Parts. The pin has what any of the job's scans may need.
func ScanParts(ctx context.Context, load Load, filter Filter) (kept []piece.Split, _ error) {
	verdicts, err := filter.Judge(ctx, load.Parts)
	for i, verdict := range verdicts {
		if split := load.Parts[i]; !verdict.Skip {
			split.Stats, split.Meets = nil, verdict.Meets
			kept = append(kept, split)
		}
	}
	return kept, err
}

func (p Pin) Segments() *SegmentPin { return p.Reading.Log() }
