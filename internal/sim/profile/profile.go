// Package profile stands in for the planner and the kernel, with sizes in place
// of rows.
//
// A Profile has each job's real stages, and what each read, wrote and cost in a
// real run, brought to some other size by bench/model.py. From it come a job's
// plans and splits, and the files and processor time of any task that a lead may
// order. Nothing is remembered of a file, since its hash says what is in it; so
// a night of terabytes takes no more memory than its deciders do.
package profile

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"

	"braid/internal/base/piece"
)

// splitRows is how many rows the benchmark puts in a file.
const splitRows = 500_000

// A Profile is a night's jobs without their data.
type Profile struct {
	Sites  []piece.Site // in the order of every list by site
	Tables map[string][]Amount
	Stages []*Stage
	Jobs   map[string][]Plan
	// SplitRows is the size of a split, and Loads how many bring a table to a site. Zero is as in the benchmark.
	SplitRows float64
	Loads     int
	Day       Day

	byID map[piece.ID]*Stage
	// stretches says where the keys lie in the files that were mapped from copies, by their contents' ids.
	stretches map[uint64][]stretch
}

// An Amount is some rows, and their size.
type Amount struct{ Rows, Bytes float64 }

// A Plan is one of a job's plans. The next replaces it once the stages in Until
// have been observed.
type Plan struct {
	Stages, Until []piece.ID
}

// A Stage is a real stage, and its sizes.
type Stage struct {
	Spec  piece.Stage
	Sides []Side
	// Slabs has, by site, how its pieces' bytes lie over equal stretches of the keys.
	Slabs [][]float64
	// Overlaps says which sites have keys in common. Its covers are of sites.
	Overlaps []Overlap
	Parts    Amount
	// A packed part is Packs times the part, less Saves times its bases.
	Packs, Saves float64
	// Differs is its share of the part if both sites have the slices that the stage reads.
	Differs float64
	// Costs are by the name of the op, but for a map's.
	Costs map[string]Cost

	spread []spread // by site
	blend  spread   // of all sites
	// raw is the bytes of splits that the parts stand for, if the stage makes slices.
	raw float64
}

// An Overlap is the share of a stage's keys that lie at exactly these sites.
type Overlap struct {
	Cover piece.Cover
	Share float64
}

// A Side is one input of a stage.
type Side struct {
	// Window is the share of a table that its filter leaves to be read. For a table with dates, it counts days.
	Window float64
	// Flows is by site for a scan. Parts lie wherever they were placed, so a
	// side that reads them has one flow for all sites.
	Flows []Flow
	Cost  Cost
	// Series names the slices that it reads, or the output that it reads as a copy. Kept is its flow if those had all its rows.
	Series   string
	Kept     Flow
	KeptCost Cost

	// Of a table with dates, it reads the loads from the first of these until before the second.
	loads [2]int

	read []float64 // the bytes that each flow comes from
	keys *keys
}

// A Flow is what a side's map tasks write between them.
type Flow struct {
	Mapped Amount
	Tight  float64 // the maps' own estimate of their rows as pieces
	Pieces Amount  // once combined
}

// A Cost is seconds of processor time.
type Cost struct{ Task, Byte float64 }

// Read reads what bench/model.py wrote.
func Read(path string) (*Profile, error) {
	p := new(Profile)
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, p)
	}
	if err != nil {
		return nil, fmt.Errorf("read the profile, which bench/model.py writes: %w", err)
	}
	return p, p.Prepare()
}

// Prepare must be called once on a profile that Read did not make.
func (p *Profile) Prepare() error {
	p.byID, p.stretches = map[piece.ID]*Stage{}, map[uint64][]stretch{}
	for _, st := range p.Stages {
		p.byID[st.Spec.ID] = st
	}
	for _, st := range p.Stages {
		if len(st.Sides) != len(st.Spec.Sides) || len(st.Slabs) != len(p.Sites) {
			return fmt.Errorf("the profile of %q lacks a side or a site; write it again with bench/model.py", st.Spec.Title)
		}
		st.spread, st.blend = spreads(st.Slabs)
		for s := range st.Sides {
			st.Sides[s].read, st.Sides[s].keys = p.read(st, s), newKeys(st, s)
		}
	}
	return p.prepareDay()
}

// read gives the bytes that each flow of a side comes from.
func (p *Profile) read(st *Stage, side int) (read []float64) {
	spec := st.Spec.Sides[side]
	switch {
	case spec.Scan == nil:
		return []float64{p.byID[spec.From].Parts.Bytes}
	case p.Day.Writers[spec.Scan.Table] != "":
		return []float64{p.Output(p.Day.Writers[spec.Scan.Table]).Bytes}
	case p.Day.Dates[spec.Scan.Table] > 0:
		return p.readDated(st, side)
	}
	for _, all := range p.Tables[spec.Scan.Table] {
		from, before := st.window(side, p.splits(all))
		read = append(read, all.Bytes*float64(before-from)/max(1, p.splits(all)))
	}
	return read
}

// Plan stands for plan.Make.
func (p *Profile) Plan(job string, observed map[piece.ID]piece.Observed) (stages []piece.Stage) {
	plans := p.Jobs[job]
	unseen := func(id piece.ID) bool { _, seen := observed[id]; return !seen }
	for len(plans) > 1 && !slices.ContainsFunc(plans[0].Until, unseen) {
		plans = plans[1:]
	}
	for _, id := range plans[0].Stages {
		stages = append(stages, p.byID[id].Spec)
	}
	return stages
}

// Output is the size of a job's answer.
func (p *Profile) Output(job string) Amount {
	stages := p.Jobs[job][len(p.Jobs[job])-1].Stages
	return p.byID[stages[len(stages)-1]].Parts
}

// Reads lists the tables that a job scans.
func (p *Profile) Reads(job string) (tables []string) {
	for _, stage := range p.Plan(job, nil) {
		for _, side := range stage.Sides {
			if side.Scan != nil && !slices.Contains(tables, side.Scan.Table) {
				tables = append(tables, side.Scan.Table)
			}
		}
	}
	return tables
}

// Splits makes up a site's splits of a table.
func (p *Profile) Splits(table string, at piece.Site) []piece.Split {
	return p.cut(p.Tables[table][slices.Index(p.Sites, at)], idOf(piece.Name(table, at)), 0)
}

func (p *Profile) cut(all Amount, name uint64, load int) []piece.Split {
	n := p.splits(all)
	list := make([]piece.Split, int(n))
	for i := range list {
		list[i] = piece.Split{File: content{id: mix(name, uint64(i)), first: uint32(load), apart: all.Bytes / n}.file(all.Bytes / n), Rows: int64(all.Rows / n)}
	}
	return list
}

// Window stands for plan.Prune: of a site's splits, a scan reads these.
func (p *Profile) Window(stage piece.ID, side int, at piece.Site) (from, before int) {
	st := p.byID[stage]
	return st.window(side, p.splits(p.Tables[st.Spec.Sides[side].Scan.Table][slices.Index(p.Sites, at)]))
}

func (st *Stage) window(side int, splits float64) (from, before int) {
	width := st.Sides[side].Window
	start := (1 - width) * fraction(mix(idOf(st.Spec.ID), uint64(side)))
	return int(start * splits), int(math.Ceil(min(1, start+width) * splits))
}

func (p *Profile) splits(a Amount) float64 { return math.Ceil(a.Rows / cmp.Or(p.SplitRows, splitRows)) }
