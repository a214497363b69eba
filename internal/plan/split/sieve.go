package split

import (
	"fmt"
	"math"

	"braid/internal/plan/rel"
)

const (
	// stageBytes must be saved to make up for one more stage's round trips and scan.
	stageBytes = 2 << 20
	// meshes is how many hash values a sieve has for each key, so one row in that
	// many passes wrongly. Sorted, they cost a link about a byte a key.
	meshes = 32
)

// sift drops, before they are exchanged, rows of one input that can have no
// partner: it copies the other input's keys, as short hashes, to every site.
// If below is set the input is an open stage, and its sides are sifted.
func (s *splitter) sift(j *join, below bool) {
	order := []int{0, 1}
	if j.in[0].bytes() < j.in[1].bytes() {
		order = []int{1, 0}
	}
	_, kept := s.align(*j)
	for _, x := range rel.Keep(order, j.dropsUnmatched) {
		f, pairs, bytes := j.in[x], j.Pairs, j.in[x].bytes()
		if below {
			pairs = rel.Keep(pairs, func(p rel.Pair) bool { return f.termOf(keys([]rel.Pair{p}, x)[0]) >= 0 })
			bytes = f.draft.bytes()
		}
		if len(pairs) == 0 || !below && kept[x] {
			continue
		}
		if sieve, ok := s.newSieve(*j, 1-x, pairs, bytes, kept[1-x]); ok {
			j.in[1-x] = s.close(j.in[1-x])
			j.in[x] = s.settled(s.through(sieve, f, keys(pairs, x), below))
			return
		}
	}
}

type sieve struct {
	branch
	size   uint64
	passes rel.Size // the share of rows
}

func (v sieve) hash(key []*rel.Column) *rel.Expr {
	return rel.Cast(rel.SQL(fmt.Sprint("? % ", v.size), rel.Call("hash", rel.Refs(key)...)), "BIGINT")
}

// newSieve gathers the hashes of an input's keys, if sifting so many bytes of
// the other would pay for that. Like chooseCopy, it hopes until it has seen.
func (s *splitter) newSieve(j join, input int, pairs []rel.Pair, bytes float64, kept bool) (v sieve, ok bool) {
	f, key := s.close(j.in[input]), keys(pairs, input)
	count := rel.Groups(f.size, key)
	v.size = 1 << int(math.Ceil(math.Log2(min(max(count.Rows, manyKeys)*meshes, 1<<60))))
	hash := &rel.Column{Name: "sieve", Type: "BIGINT", Def: v.hash(key), Shape: rel.Shape{Distinct: count.Rows, Width: 1}}
	hashes := f.query([]*rel.Column{hash}, computing([]*rel.Column{hash}, []*rel.Column{hash}), "")
	hashes.size = count
	whole, cost := s.gather(&hashes, "the keys of "+source(f), hashes.columns, true)
	possible := max(1, values(key), values(keys(pairs, 1-input)))
	v.branch, v.passes = whole, hashes.size.Times(rel.Exactly(1/possible)).Plus(rel.Exactly(1.0/meshes)).AtMost(1)
	saved := s.moved(bytes) * (1 - max(v.passes.Low, v.passes.Rows/maxHope))
	if kept { // its rows were together already, and now must be exchanged again
		saved -= s.moved(f.bytes())
	}
	// Counts of distinct values are too rough to believe in a smaller gain.
	return v, v.passes.Low < 0.6 && saved > s.copyCost(cost)+stageBytes
}

// values guesses how many values a key has before any filter.
func values(key []*rel.Column) float64 {
	most := 0.0
	for _, c := range key {
		most = max(most, c.TableRows)
	}
	return min(most, rel.Groups(rel.Exactly(rel.Unknown), key).Rows)
}

// through sifts a flow by its key.
func (s *splitter) through(v sieve, f flow, key []*rel.Column, below bool) flow {
	apply := func(f flow, key []*rel.Column) flow {
		return f.needing(v.wholes).where(rel.Form("", rel.Hole+" IN (FROM "+v.rows+")", v.hash(key)))
	}
	if !below {
		f = apply(s.stored(f), key)
		f.size = f.size.Times(v.passes)
		return f
	}
	f.size = f.size.Times(v.passes)
	// Whole keys go from every side, so the stage's other rows are as before.
	return f.edit(func(d *draft) {
		for i, side := range d.sides {
			own := rel.Each(key, func(c *rel.Column) *rel.Column { return side.key[f.termOf(c)] })
			d.sides[i].branch = apply(flow{branches: []branch{side.branch}, columns: side.columns}, own).branches[0]
			d.sides[i].bytes, d.sides[i].likely = side.bytes*v.passes.Rows, side.likely*v.passes.Rows
		}
	})
}
