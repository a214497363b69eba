package sim

import (
	"maps"
	"math"
	"slices"

	"braid/internal/sample"
)

// model loads a toy table whose one-stage job has about the given size.
//
// If the output is smaller than all pieces but no smaller than one site's, sites
// have keys in common, each key at each site by chance. Otherwise no key is at
// two sites, and the reduce shrinks or grows them.
func (w *world) model(name string, size Size) *query {
	var total, largest float64
	var splits int64
	for _, s := range w.sites {
		total, largest = total+float64(size.Held[s.name]), max(largest, float64(size.Held[s.name]))
		splits += splitsFor(size.Rows[s.name])
	}
	// A sample needs a few marks in each file, and a cut a few in each group.
	rowBytes := max(total, 1) / float64(max(16*splits, 120*int64(sample.Groups(int64(total)))))
	s := &step{sides: []side{{table: name}}, rowBytes: rowBytes, partBytes: rowBytes * float64(size.Out) / max(total, 1)}
	universe := 0.0
	if out := float64(size.Out); out > 0.9*largest && out < 0.98*total {
		universe, s.partBytes = universeFor(size, max(out, largest))/rowBytes, rowBytes*out/max(out, largest)
	}
	t := &table{name: name, version: 1}
	w.tables[name] = t
	for _, at := range w.sites {
		var keys []uint32
		count := float64(size.Held[at.name]) / rowBytes
		for key := range uint64(universe) {
			if w.rng.Float64()*universe < count {
				keys = append(keys, uint32(mix(key)))
			}
		}
		for universe == 0 && float64(len(keys)) < count {
			keys = append(keys, w.rng.Uint32())
		}
		w.loadKeys(t, at, keys, size.Rows[at.name], rowBytes)
	}
	const realRow = 25 // bytes in a piece
	return &query{steps: []*step{s}, rethink: -1, scale: max(1, int64(rowBytes/realRow))}
}

// universeFor finds the bytes of all possible keys, if the sites' draws from them
// together have so many bytes.
func universeFor(size Size, union float64) float64 {
	low, high := union, 1000*union
	for high > 1.001*low {
		middle, missed := math.Sqrt(low*high), 1.0
		for _, site := range slices.Sorted(maps.Keys(size.Held)) {
			missed *= 1 - float64(size.Held[site])/middle
		}
		if middle*(1-missed) < union {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

func splitsFor(rows int64) int64 { return (rows + splitRows - 1) / splitRows }

// loadKeys deals keys to splits. A split's size stands for the work of mapping
// it: a byte for each row read, and one for each byte written.
func (w *world) loadKeys(t *table, at *site, keys []uint32, rows int64, rowBytes float64) {
	n := int(splitsFor(rows))
	for i := range n {
		var mine []row
		for k := i; k < len(keys); k += n {
			mine = append(mine, row{key: keys[k], value: w.rng.Uint64()})
		}
		read := rows / int64(n)
		w.load(t, at, w.write(mine, rowBytes+float64(read)/float64(max(len(mine), 1)), w.rng.Uint64()), read)
	}
}
