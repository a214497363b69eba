package sim

import (
	"maps"
	"math"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/ledger/tabledb"
	"braid/internal/sim/profile"
)

const (
	planTime    = 50 * time.Millisecond
	largestMemo = 1 << 20 // as in package site
)

// profiled is the kernel of sizes and costs that were measured.
type profiled struct {
	*world
	*profile.Profile
	limitedDisks bool
}

// load leaves empty the tables that arrive during the day.
func (k profiled) load() {
	for _, name := range slices.Sorted(maps.Keys(k.Tables)) {
		t := &table{name: name, version: 1}
		k.tables[name] = t
		if k.Day.Dates[name] > 0 {
			continue
		}
		for _, at := range k.sites {
			splits, loads := k.Splits(name, at.name), max(k.Loads, 1)
			for l := range loads {
				t.deal(k.rng, at, splits[l*len(splits)/loads:(l+1)*len(splits)/loads])
			}
		}
	}
}

func (k profiled) plan(q *query, observed map[piece.ID]piece.Observed) []piece.Stage {
	if q.makes != nil {
		return k.Plan(q.makes.series.name, nil)
	}
	return k.Plan(q.Name, observed)
}

func (k profiled) prune(stage *piece.Stage, side int, at *site, all []piece.Split) []piece.Split {
	if table := stage.Sides[side].Scan.Table; k.Day.Dates[table] > 0 || k.Day.Writers[table] != "" || k.SeriesOf(stage.ID, side) != "" {
		return slices.DeleteFunc(all, func(s piece.Split) bool { return !k.Scans(stage.ID, side, s.File) })
	}
	from, before := k.Window(stage.ID, side, at.name)
	for i := from + 1; i < before-1 && before-from < len(all); i++ {
		all[i].Meets = math.MaxUint64 // only the splits at a window's ends have rows outside it
	}
	return all[from:before]
}

func (k profiled) duration(r *run) time.Duration {
	work := seconds(k.CPU(&r.Task) * (0.8 + 0.4*k.rng.Float64()))
	r.worked += work
	return r.machine.take(k.now, work+seconds(r.overhead))
}

func (k profiled) run(r *run) lead.Fault {
	products := k.Run(&r.Task, r.site.name)
	var all piece.File
	for _, product := range products {
		all.Size += product.File.Size
	}
	if !r.hasRoom(all) {
		return lead.Full
	}
	r.write(all.Size)
	for _, product := range products {
		r.hold(r.Owner, product.File, r.Durable)
		r.announce(product)
		if r.Recipe != nil && product.File.Size <= largestMemo {
			r.process.memo[*r.Recipe] = product.File
		}
	}
	return lead.None
}

// reuse is a map that takes no time.
func (k profiled) reuse(r *run) {
	if !r.remembered() {
		r.finish(lead.Lost)
		return
	}
	r.Op = lead.Map
	r.finish(k.run(r))
}

func (profiled) refuses(*query) bool { return false }

// mayNotFit excuses a job only in a night that limits some disks, which may be to any size.
func (k profiled) mayNotFit(*query) bool { return k.limitedDisks }

// checkOutput can only count. Each group's rows are rounded down.
func (k profiled) checkOutput(q *query, _ []tabledb.Pin, m piece.Manifest) {
	if q.makes != nil {
		return
	}
	var rows float64
	for _, part := range m.Parts {
		rows += float64(part.Rows)
	}
	if want := k.Output(q.Name).Rows; rows > 1.01*want || rows < 0.99*want-float64(len(m.Parts)) {
		k.violate("%s gave %.0f rows, and its profile says %.0f", q.Name, rows, want)
	}
}
