package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

type disk map[piece.Hash]*stored

type stored struct {
	piece.File
	holds   []lead.Hold
	corrupt bool
}

func (d disk) sorted() []*stored {
	return slices.SortedFunc(maps.Values(d), func(a, b *stored) int { return slices.Compare(a.Hash[:], b.Hash[:]) })
}

func (d disk) used() (bytes int64) {
	for _, s := range d {
		bytes += s.Size
	}
	return bytes
}

func (s *stored) find(owner piece.Owner) int {
	return slices.IndexFunc(s.holds, func(h lead.Hold) bool { return h.Owner == owner })
}

func (d disk) hold(owner piece.Owner, hash piece.Hash) (_ lead.Hold, held bool) {
	if s := d[hash]; s != nil && s.find(owner) >= 0 {
		return s.holds[s.find(owner)], true
	}
	return lead.Hold{}, false
}

// synced is what any restart would find.
func (d disk) synced() disk {
	kept := disk{}
	for hash, s := range d {
		if holds := slices.DeleteFunc(slices.Clone(s.holds), func(h lead.Hold) bool { return !h.Durable }); len(holds) > 0 {
			kept[hash] = &stored{s.File, holds, s.corrupt}
		}
	}
	return kept
}

// labels are the products that a worker remembers. They are found by their file,
// since in a large night a node has thousands, and discards them one by one.
type labels map[piece.Owner]map[piece.Hash]*labelled

type labelled struct {
	products []lead.Product
	since    time.Duration
}

func (l labels) add(p lead.Product, now time.Duration) {
	if l[p.Label.Attempt] == nil {
		l[p.Label.Attempt] = map[piece.Hash]*labelled{}
	}
	if file := l[p.Label.Attempt][p.File.Hash]; file != nil {
		file.products = append(file.products, p)
	} else {
		l[p.Label.Attempt][p.File.Hash] = &labelled{[]lead.Product{p}, now}
	}
}

func (l labels) discard(h lead.Hold) {
	if file := l[h.Owner][h.File.Hash]; file != nil {
		if file.products = lead.Surviving(file.products, []lead.Hold{h}); len(file.products) == 0 {
			delete(l[h.Owner], h.File.Hash)
		}
	}
}

// inOrder lists the products, those of the oldest file first.
func (l labels) inOrder() (all []lead.Product) {
	var files []*labelled
	for _, owned := range l {
		files = slices.AppendSeq(files, maps.Values(owned))
	}
	slices.SortFunc(files, func(a, b *labelled) int {
		p, q := &a.products[0], &b.products[0]
		return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(p.Label.Attempt, q.Label.Attempt), slices.Compare(p.File.Hash[:], q.File.Hash[:]))
	})
	for _, file := range files {
		all = append(all, file.products...)
	}
	return all
}
