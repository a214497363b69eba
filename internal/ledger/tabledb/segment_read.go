package tabledb

import (
	"context"
	"slices"

	"braid/internal/base/piece"
)

// A SegmentPin is the Reading of a table that has a log.
type SegmentPin struct {
	Table   JobID `cbor:"1,keyasint"`
	Version int64 `cbor:"2,keyasint"`
	// Runs has, for each site, pairs of the first place and the length of each run of the version's segments that it reads.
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

// scanSegments is Lists.Scan for such a load. The pin has what any of the job's scans may need.
func scanSegments(ctx context.Context, load Load, filter Filter) (kept []piece.Split, _ error) {
	verdicts, err := filter.Judge(ctx, load.Parts)
	for i, verdict := range verdicts {
		if split := load.Parts[i]; !verdict.Skip {
			split.Stats, split.Meets = nil, verdict.Meets
			kept = append(kept, split)
		}
	}
	return kept, err
}

func (p Pin) Segments() *SegmentPin {
	if p.Reading == nil {
		return nil
	}
	return p.Reading.Segments
}
