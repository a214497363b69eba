package profile

import (
	"math"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/sample"
)

// rollup has two sites. Each has every key in four of its forty batches, and half of its keys in common with the other.
func rollup(t *testing.T) (*Profile, *Stage) {
	table := Amount{Rows: 40 * splitRows, Bytes: 800e6}
	flow := Flow{Mapped: Amount{Rows: 16e6, Bytes: 900e6}, Tight: 400e6, Pieces: Amount{Rows: 4e6, Bytes: 100e6}}
	st := &Stage{
		Spec:     piece.Stage{ID: piece.Name("rollup"), Sides: []piece.Side{{Scan: &piece.Scan{Table: "scans"}, Combine: "sum"}}},
		Sides:    []Side{{Window: 1, Flows: []Flow{flow, flow}}},
		Slabs:    [][]float64{{3, 1}, {3, 1}},
		Overlaps: []Overlap{{1, 1. / 3}, {2, 1. / 3}, {3, 1. / 3}},
	}
	p := &Profile{Sites: []piece.Site{"a", "b"}, Tables: map[string][]Amount{"scans": {table, table}}, Stages: []*Stage{st}}
	if err := p.Prepare(); err != nil {
		t.Fatal(err)
	}
	return p, st
}

func mapAll(p *Profile, st *Stage, share int) (mapped []lead.Product) {
	for i, split := range p.Splits("scans", p.Sites[share]) {
		task := lead.Task{Op: lead.Map, Stage: &st.Spec, Share: share, Inputs: []lead.Input{{File: split.File}}, Outputs: []lead.Label{{Batch: i}}}
		mapped = append(mapped, p.Run(&task, p.Sites[share])...)
	}
	return mapped
}

func combine(p *Profile, st *Stage, at piece.Site, inputs []lead.Product, bounds ...piece.Key) []lead.Product {
	task := lead.Task{Op: lead.Combine, Stage: &st.Spec, Bounds: bounds}
	for _, in := range inputs {
		task.Inputs = append(task.Inputs, lead.Input{File: in.File})
	}
	for g := range len(bounds) + 1 {
		task.Outputs = append(task.Outputs, lead.Label{Kind: lead.Piece, Group: g})
	}
	return p.Run(&task, at)
}

func about(t *testing.T, what string, got int64, want float64) {
	t.Helper()
	if math.Abs(float64(got)/want-1) > 0.1 {
		t.Errorf("%s: %d bytes, not about %.0f", what, got, want)
	}
}

func TestSamplesForetellThePieces(t *testing.T) {
	p, st := rollup(t)
	var shares []sample.Share
	var pieces []lead.Product
	for share, site := range p.Sites {
		var files []sample.File
		mapped := mapAll(p, st, share)
		for _, m := range mapped {
			files = append(files, sample.File{Rows: m.Rows, Bytes: m.Tight, Marks: m.Sample})
		}
		shares = append(shares, sample.Share{sample.Merge(files, true, 1)})
		about(t, "a site's sample", shares[share].Bytes(), 100e6)

		bounds := sample.Cut(shares[:1], 2)
		halves := combine(p, st, site, mapped, bounds...)
		about(t, "the first of two groups", halves[0].File.Size, 50e6)
		pieces = append(pieces, halves[0])
	}
	about(t, "two pieces merged", combine(p, st, "a", pieces)[0].File.Size, 75e6)
	for _, o := range sample.Overlaps(&st.Spec, shares) {
		about(t, "the keys of shares "+o.Cover.String(), o.Bytes, 50e6)
	}
}

func TestAQuarterOfTheBatchesHasMoreThanAQuarterOfTheKeys(t *testing.T) {
	p, st := rollup(t)
	about(t, "their piece", combine(p, st, "a", mapAll(p, st, 0)[:10])[0].File.Size, 100e6*(1-math.Pow(0.75, 4)))
}
