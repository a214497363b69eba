package profile

// This file is the part of a profile that has a day before its night: tables that arrive in loads, their slices, and jobs' outputs.

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

// earlierLoads bring each date before the newest, since package waves copies such a date in as many slices.
const earlierLoads = 4

// A Day is zero if all tables are there from the start.
type Day struct {
	// Dates counts those of each table that arrives by day. Its amounts in Tables are then those of one date.
	Dates map[string]int
	// Loads bring the newest date, so many Seconds apart. The night begins with the last.
	Loads   int
	Seconds float64
	Series  []Series
	// Writers names the job of the night whose output each of these tables is.
	Writers map[string]string
}

// A Series has slices of a table's latest dates. Its Name is that of a job, whose one stage makes them.
// If there is no such job, the table is an earlier night's output, and lies where the family's other series do.
type Series struct {
	Name, Table, Family string
	Days                int
}

// A Load is a stretch of time, in days from the start of the newest date.
type Load struct{ From, To float64 }

// LoadsOf lists those of a table with dates, the oldest first.
func (p *Profile) LoadsOf(table string) (loads []Load) {
	for n := -(p.Day.Dates[table] - 1) * earlierLoads; n < 0; n++ {
		loads = append(loads, Load{float64(n) / earlierLoads, float64(n+1) / earlierLoads})
	}
	for n := range p.Day.Loads {
		loads = append(loads, Load{float64(n) / float64(p.Day.Loads), float64(n+1) / float64(p.Day.Loads)})
	}
	return loads
}

// SplitsOf makes up those of one of a site's loads.
func (p *Profile) SplitsOf(table string, at piece.Site, number int) []piece.Split {
	date, load := p.Tables[table][slices.Index(p.Sites, at)], p.LoadsOf(table)[number]
	days := load.To - load.From
	return p.cut(Amount{date.Rows * days, date.Bytes * days}, idOf(piece.Name(table, at, number)), number)
}

// readDated places a side's window. One of whole days ends with the last load, and a shorter one lies anywhere in the newest date.
func (p *Profile) readDated(st *Stage, s int) (read []float64) {
	side, table := &st.Sides[s], st.Spec.Sides[s].Scan.Table
	loads := p.LoadsOf(table)
	length := max(1, int(math.Round(side.Window*float64(p.Day.Loads))))
	if side.loads[1] = len(loads); side.Window < 1 {
		side.loads[1] -= int(float64(p.Day.Loads-length+1) * fraction(mix(idOf(st.Spec.ID), uint64(s))))
	} else {
		length = min(len(loads), p.Day.Loads+int(side.Window-1)*earlierLoads)
	}
	side.loads[0] = side.loads[1] - length
	for _, date := range p.Tables[table] {
		read = append(read, date.Bytes*(loads[side.loads[1]-1].To-loads[side.loads[0]].From))
	}
	return read
}

func (p *Profile) prepareDay() error {
	for _, series := range p.Day.Series {
		if p.Tables[series.Table] == nil {
			return fmt.Errorf("the profile lacks the table of the series %s; write it again with bench/model_day.py", series.Name)
		} else if plans := p.Jobs[series.Name]; plans != nil {
			st := p.byID[plans[0].Stages[0]]
			st.raw, st.Sides[0].loads = sum(st.Sides[0].read), [2]int{0, math.MaxInt}
		}
	}
	return nil
}

// Scans reports whether a side reads a split. It reads all those of a table without dates.
func (p *Profile) Scans(stage piece.ID, side int, split piece.File) bool {
	loads, number := p.byID[stage].Sides[side].loads, int(contentOf(split).first)
	return loads[1] == 0 || loads[0] <= number && number < loads[1]
}

// SeriesOf names the slices that a side reads, if any.
func (p *Profile) SeriesOf(stage piece.ID, side int) string { return p.byID[stage].Sides[side].Series }

// Like makes up the parts of a series' slice of so many bytes of splits, which is divided as another slice is.
func (p *Profile) Like(other []piece.Part, series Series, name piece.Owner, raw float64) []piece.Part {
	var whole, rows, tableBytes float64
	for _, part := range other {
		whole += contentOf(part.File).apart
	}
	for _, held := range p.Tables[series.Table] {
		rows, tableBytes = rows+held.Rows, tableBytes+held.Bytes
	}
	made := Amount{rows, tableBytes}
	if p.Jobs[series.Name] != nil {
		made = p.Output(series.Name)
	}
	parts := slices.Clone(other)
	for i, part := range parts {
		c := contentOf(part.File)
		c.id, c.apart = mix(idOf(piece.Name(name)), uint64(i)), c.apart/whole*raw
		parts[i].File, parts[i].Rows = c.file(c.apart/tableBytes*made.Bytes), int64(math.Ceil(c.apart/tableBytes*made.Rows))
	}
	return parts
}

func (st *Stage) readsCopies() bool {
	return slices.ContainsFunc(st.Sides, func(s Side) bool { return s.Series != "" })
}

// A stretch is some bytes of a file, whose keys lie from one place to another.
type stretch struct {
	first, last uint32
	bytes       float64
}

// clip gives what some stretches have between two places, and its bytes.
func (st *Stage) clip(stretches []stretch, first, last uint32) (within []stretch, bytes float64) {
	for _, s := range stretches {
		if from, to := max(first, s.first), min(last, s.last); from < to {
			size := s.bytes * st.blend.between(from, to) / max(st.blend.between(s.first, s.last), 1e-12)
			within, bytes = append(within, stretch{from, to, size}), bytes+size
		}
	}
	return within, bytes
}

// mappedCopy is a map of slices' parts, whose rows keep their keys.
func (p *Profile) mappedCopy(st *Stage, t *lead.Task, site int) lead.Product {
	side, label := st.Sides[t.Side], t.Outputs[0]
	f, whole := side.Kept, max(sum(side.read), 1e-9)
	var lie []stretch
	for _, in := range t.Inputs {
		part := contentOf(in.File)
		if n := len(lie); n == 0 || lie[n-1].first != part.first || lie[n-1].last != part.last {
			lie = append(lie, stretch{first: part.first, last: part.last})
		}
		lie[len(lie)-1].bytes += part.apart / whole * f.Pieces.Bytes
	}
	share := gathered(t).apart / whole
	c := content{id: mix(idOf(label.Of), uint64(t.Share), uint64(label.Batch)), sites: piece.Share(site), last: places - 1, apart: share * f.Pieces.Bytes}
	p.stretches[c.id] = lie
	product := lead.Product{
		Label: label, File: c.file(share * f.Mapped.Bytes), Sum: piece.Fingerprint(c.id),
		Rows: int64(math.Ceil(share * f.Mapped.Rows)), Tight: int64(math.Ceil(share * f.Pieces.Bytes)),
	}
	for i := range min(product.Rows, copyMarks) {
		name := mix(c.id, uint64(i))
		s := stretchAt(lie, fraction(name)*c.apart)
		place := st.blend.place(st.blend.before(s.first) + fraction(mix(name))*st.blend.between(s.first, s.last))
		lot := (float64(i) + fraction(mix(name, 1))) / float64(product.Rows) * places
		product.Sample = append(product.Sample, markAt(min(max(place, s.first), s.last), name, t.Side, lot))
	}
	slices.SortFunc(product.Sample, func(a, b piece.Mark) int { return cmp.Compare(a.Lot, b.Lot) })
	return product
}

// copyMarks is the fewest that a real map gives. A lead keeps about as many of each of a site's hundreds of maps.
const copyMarks = 32

// stretchAt finds the stretch that has the byte at an offset.
func stretchAt(stretches []stretch, offset float64) stretch {
	for _, s := range stretches {
		if offset -= s.bytes; offset < 0 {
			return s
		}
	}
	return stretches[len(stretches)-1]
}

func sum(values []float64) (all float64) {
	for _, v := range values {
		all += v
	}
	return all
}
