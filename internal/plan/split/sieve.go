package split

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"braid/internal/piece"
	"braid/internal/plan/rel"
)

// stageBytes must be saved to make up for one more stage's round trips and scan.
const stageBytes = 2 << 20

// detourBytes is stageBytes for the savings that spare the processors nothing, and so
// must gain on the links all the time that their stages take. A sieve needs no such
// test: the rows that it drops are not sorted and coded either.
func (s *splitter) detourBytes() float64 {
	const stageSeconds = 2
	return max(stageBytes, stageSeconds*float64(s.Rate))
}

// sift drops, before they are exchanged, rows of one input that can have no
// partner: it copies the other input's keys, as short hashes, to every site.
// If below is set the input is an open stage, and its sides are sifted. It gives
// the join as it is then, and the bytes that exchanging it may come to.
func (s *splitter) sift(j join, below bool) (sifted join, cost float64) {
	_, kept := s.align(j)
	for _, y := range j.bySize() {
		x := 1 - y
		f, pairs, bytes := j.in[x], rel.Keep(j.Pairs, hashesAlike), j.in[x].bytes()
		if below {
			pairs = rel.Keep(pairs, func(p rel.Pair) bool { return f.termOf(keys([]rel.Pair{p}, x)[0]) >= 0 })
			bytes = f.draft.bytes()
		}
		if s.forgoes(piece.Sieves) || !j.dropsUnmatched(x) || len(pairs) == 0 || !below && kept[x] {
			continue
		}
		v := s.newSieve(j, y, pairs, bytes)
		// Hope that few pass. The sieve's own map will tell, and is all that is lost if not.
		own, passes := s.moved(j.in[y].bytes()), max(v.passes.Low, v.passes.Rows/maxHope)
		with, without := own+s.moved(bytes)*passes+s.meetCost(v.gathered, bytes)+stageBytes, own+s.moved(bytes)
		if kept[y] { // its rows are together already, and would have to be exchanged again
			without -= own
		}
		// Counts of distinct values are too rough to believe in a smaller gain.
		if with >= without || passes >= 0.6 {
			continue
		}
		if f, ok := s.through(v, f, keys(pairs, x), below); ok {
			j.in[x], j.in[y] = s.settled(f), s.close(j.in[y])
			return j, with
		}
	}
	return j, s.shuffleCost(j)
}

// hashesAlike reports whether equal keys have equal hashes. Two VARIANTs need not.
func hashesAlike(p rel.Pair) bool { return !strings.Contains(p.Left.Type, "VARIANT") }

type sieve struct {
	gathered
	size   uint64
	passes rel.Size // the share of rows
}

func (v sieve) hash(key []*rel.Column) *rel.Expr {
	return rel.Cast(rel.SQL(fmt.Sprint("? % ", v.size), rel.Call("hash", rel.Refs(key)...)), "BIGINT")
}

// newSieve gathers the hashes of an input's keys, to sift so many bytes of the other.
func (s *splitter) newSieve(j join, input int, pairs []rel.Pair, bytes float64) (v sieve) {
	f, key := s.close(j.in[input]), keys(pairs, input)
	count := rel.Groups(f.size, key)
	// With so many hash values a key, one row in that many passes wrongly. Twice
	// as many halve those rows, and cost each key one more bit at every site.
	meshes := min(max(s.moved(bytes)*math.Ln2/s.copyCost(max(count.Rows, 1)/8), 16), 4096)
	v.size = 1 << int(math.Round(math.Log2(min(max(count.Rows, manyKeys)*meshes, 1<<60))))
	hash := &rel.Column{Name: "sieve", Type: "BIGINT", Def: v.hash(key)}
	hash.Distinct, hash.Width = count.Rows, (math.Log2(meshes)+2)/8
	hashes := f.query([]*rel.Column{hash}, computing([]*rel.Column{hash}, []*rel.Column{hash}), "")
	hashes.size = count
	v.gathered = s.gather(&hashes, "the keys of "+source(f), hashes.columns, true)
	possible := max(1, values(key), values(keys(pairs, 1-input)))
	v.passes = hashes.size.Times(rel.Exactly(1 / possible)).Plus(rel.Exactly(1 / meshes)).AtMost(1)
	return v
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
func (s *splitter) through(v sieve, f flow, key []*rel.Column, below bool) (_ flow, ok bool) {
	size := f.size.Times(v.passes)
	if !below {
		f, ok = s.strain(v, s.stored(f), key)
		f.size = size
		return f, ok
	}
	f.size, ok = size, true
	// Whole keys go from every side, so the stage's other rows are as before.
	f = f.edit(func(d *draft) {
		for i, side := range d.sides {
			own := rel.Each(key, func(c *rel.Column) *rel.Column { return side.key[f.termOf(c)] })
			rows := flow{branches: []branch{side.branch}, columns: side.columns, size: rel.Exactly(side.bytes / rel.Width(side.columns))}
			rows, strained := s.strain(v, rows, own)
			d.sides[i].branch, ok = rows.branches[0], ok && strained
			d.sides[i].bytes, d.sides[i].likely = side.bytes*v.passes.Rows, side.likely*v.passes.Rows
		}
	})
	return f, ok
}

// strain keeps those rows of a stored flow whose keys are in the sieve.
func (s *splitter) strain(v sieve, f flow, key []*rel.Column) (flow, bool) {
	out, hash := f.columns, v.hash(key)
	if v.large {
		mesh := &rel.Column{Name: "mesh", Type: "BIGINT", Def: hash}
		key, hash = []*rel.Column{mesh}, rel.Ref(mesh)
		f = f.query(slices.Concat(out, key), computing(slices.Concat(out, key), key), "")
	}
	f, ok := s.meet(f, v.gathered, meeting{"sift", key, v.parts.columns, out,
		func(rows, copied string, _ ...*rel.Expr) string { // any site's copy of a hash will do
			return fmt.Sprintf("SELECT %s FROM %s WHERE %s IN (SELECT sieve FROM %s)", list(out), rows, hash, copied)
		}})
	return s.close(f), ok
}
