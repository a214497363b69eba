package profile

import (
	"encoding/binary"
	"math"
	"slices"

	"braid/internal/base/piece"
)

// A key begins with its place, a number below 1<<32.
const places = 1 << 32

func placeOf(key piece.Key) uint32 { return binary.BigEndian.Uint32(key) }

// A spread has the share of some bytes that lie before each slab, and then 1.
type spread []float64

func spreads(slabs [][]float64) (bySite []spread, blend spread) {
	var all []float64
	for _, sizes := range slabs {
		all = append(all, make([]float64, max(0, len(sizes)-len(all)))...)
		for i, size := range sizes {
			all[i] += size
		}
	}
	blend = newSpread(all, spread{0, 1})
	for _, sizes := range slabs {
		bySite = append(bySite, newSpread(sizes, blend))
	}
	return bySite, blend
}

func newSpread(sizes []float64, ifEmpty spread) spread {
	s := spread{0}
	for i, size := range sizes {
		s = append(s, s[i]+size)
	}
	total := s[len(sizes)]
	if total == 0 {
		return ifEmpty
	}
	for i := range s {
		s[i] /= total
	}
	return s
}

// before is the share that lies before a place.
func (s spread) before(place uint32) float64 {
	slab, into := math.Modf(float64(place) / places * float64(len(s)-1))
	return s[int(slab)] + into*(s[int(slab)+1]-s[int(slab)])
}

func (s spread) between(first, last uint32) float64 { return max(0, s.before(last)-s.before(first)) }

// place is the inverse of before.
func (s spread) place(share float64) uint32 {
	slab, _ := slices.BinarySearch(s[1:], share)
	into := (share - s[slab]) / max(s[slab+1]-s[slab], math.SmallestNonzeroFloat64)
	return uint32(min((float64(slab)+into)/float64(len(s)-1)*places, places-1))
}

// keys are one side's distinct keys, numbered in the order of their lots. Which
// flows have a key repeats with a period, so that a map can go straight to its own.
type keys struct {
	stage  *Stage
	side   int
	count  float64
	owners []int   // by turn of the period: the flow whose spread places that key
	turns  [][]int // by flow
}

const period = 1024

func newKeys(st *Stage, side int) *keys {
	flows := st.Sides[side].Flows
	k := &keys{stage: st, side: side, turns: make([][]int, len(flows))}
	var rows, held float64
	var overlaps []Overlap
	for _, f := range flows {
		rows += f.Pieces.Rows
	}
	for i, f := range flows {
		overlaps = append(overlaps, Overlap{piece.Share(i), f.Pieces.Rows / max(rows, 1)})
	}
	if len(flows) > 1 && st.Spec.Sides[side].Combine != "" && len(st.Overlaps) > 0 {
		overlaps = st.Overlaps
	}
	for turn := range period {
		left := math.Mod(float64(turn)*math.Phi, 1) // more even than chance
		cover := overlaps[max(0, slices.IndexFunc(overlaps, func(o Overlap) bool { left -= o.Share; return left < 0 }))].Cover
		members := slices.Collect(cover.Shares())
		k.owners, held = append(k.owners, members[mix(uint64(turn))%uint64(len(members))]), held+float64(len(members))
		for _, flow := range members {
			k.turns[flow] = append(k.turns[flow], turn)
		}
	}
	for flow, turns := range k.turns {
		if len(turns) == 0 {
			k.turns[flow] = []int{flow}
		}
	}
	k.count = max(1, rows*period/held)
	return k
}

// sample gives the marks of a site's batch that has one in so many of its flow's keys.
// Batches take turns, so that between them they have all.
func (k *keys) sample(site, batch int, oneIn float64, n int) []piece.Mark {
	marks, bytes := make([]piece.Mark, n), make([]byte, 0, 8*n)
	turns, offset := k.turns[min(site, len(k.turns)-1)], batch%int(math.Ceil(oneIn))
	for i := range marks {
		nth := int(float64(i)*oneIn) + offset
		turn := turns[nth%len(turns)]
		number := nth/len(turns)*period + turn
		name, spread := mix(uint64(number), uint64(k.side)), k.stage.spread[site]
		if len(k.turns) > 1 {
			spread = k.stage.spread[k.owners[turn]]
		}
		bytes = binary.BigEndian.AppendUint64(bytes, uint64(spread.place(fraction(name)))<<32|name%places)
		marks[i] = piece.Mark{Key: bytes[8*i:], Side: k.side, Lot: uint32(min(float64(number)/k.count*places, places-1)), Rows: 1}
	}
	return marks
}

func mix(values ...uint64) (h uint64) {
	for _, v := range values {
		h = (h ^ v + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
		h = (h ^ h>>29) * 0x94d049bb133111eb
		h ^= h >> 32
	}
	return h
}

func fraction(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }

func idOf(id piece.ID) uint64 { return binary.BigEndian.Uint64(id[:]) }

func markAt(place uint32, name uint64, side int, lot float64) piece.Mark {
	return piece.Mark{Key: binary.BigEndian.AppendUint64(nil, uint64(place)<<32|name%places), Side: side, Lot: uint32(min(lot, places-1)), Rows: 1}
}
