package slicer

// This file keeps the copies that are joined at the same homes.

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/waves"
)

// relate gives each copy its family. Relatives take that of the one which holds most, since the others must be made again.
// Keys of different types have different bytes, and so cannot share ranges.
func (c *copier) relate(wanted []*wantedCopy) {
	byType := map[string]map[waves.Key]*wantedCopy{}
	for _, w := range wanted {
		typ := w.copy.Key().Type
		if byType[typ] == nil {
			byType[typ] = map[waves.Key]*wantedCopy{}
		}
		byType[typ][w.key()] = w
	}
	for typ, copies := range byType {
		for _, group := range waves.Relatives(slices.Collect(maps.Keys(copies)), slices.Collect(maps.Values(c.keys.Uses))) {
			held := map[piece.ID]int64{}
			for _, key := range group {
				for _, series := range copies[key].series {
					held[series.Family]++
					for _, slice := range c.slices[series.Recipe] {
						held[series.Family] += slice.Bytes
					}
				}
			}
			if len(held) == 0 {
				held[piece.Name("copies by", group[0], typ)] = 0
			}
			family := slices.MaxFunc(slices.Collect(maps.Keys(held)), func(a, b piece.ID) int {
				return cmp.Or(cmp.Compare(held[a], held[b]), bytes.Compare(a[:], b[:]))
			})
			for _, key := range group {
				copies[key].family = family
			}
		}
	}
}

// steadyAfter slices that have left their family's homes as they were, its copies' slices may run side by side.
// Keys that grow with time get new homes with every wave, and two slices at once would each choose their own.
const steadyAfter = 4

// A turns counts the slices that a family has begun since its homes last changed.
type turns struct {
	homes piece.ID
	begun int
}
