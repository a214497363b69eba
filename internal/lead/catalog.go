package lead

import (
	"cmp"
	"slices"

	"braid/internal/order"
	"braid/internal/piece"
)

// The catalog knows which node holds which file, and what each file contains.
// The two are kept apart: a label outlives the loss of its file, and is good
// again if the file comes back. It has synced files only while they are in use (lookup.go).
type catalog struct {
	files  map[piece.Hash]*file
	owners map[piece.Owner]map[piece.Hash]int // how many nodes hold each file
	usage  map[piece.Owner]order.Usage        // the bytes of those copies
	labels map[piece.Owner]*labels
	// unsynced counts each owner's holds that are, and scratch adds up their bytes.
	unsynced map[piece.Owner]int
	scratch  int64
	// answered is the last lookup that every connected node has answered.
	answered uint64
	era      int // changes whenever a synced copy goes
}

type file struct {
	size    int64
	holders []holder
}

type holder struct {
	node    *Node
	owner   piece.Owner
	durable bool
}

type holdKey struct {
	owner piece.Owner
	hash  piece.Hash
}

// labels are one attempt's products.
type labels struct {
	byPlace map[Label][]*Product // by label without its cover and run, oldest first
	byFile  map[piece.Hash][]Label
}

func newCatalog() catalog {
	return catalog{
		files: map[piece.Hash]*file{}, owners: map[piece.Owner]map[piece.Hash]int{},
		usage: map[piece.Owner]order.Usage{}, labels: map[piece.Owner]*labels{}, unsynced: map[piece.Owner]int{}, era: 1,
	}
}

// count adds a hold to the totals if sign is 1, or takes it away if sign is -1.
func (c *catalog) count(f *file, h holder, sign int64) {
	u, size := c.usage[h.owner], sign*f.size
	if n := h.node; !h.durable {
		u.Scratch, c.scratch, n.scratch = u.Scratch+size, c.scratch+size, n.scratch+size
		if c.unsynced[h.owner] += int(sign); c.unsynced[h.owner] == 0 {
			delete(c.unsynced, h.owner)
		}
	} else {
		u.Synced += size
		if n.synced[h.owner] += size; n.synced[h.owner] == 0 {
			delete(n.synced, h.owner)
		}
	}
	if c.usage[h.owner] = u; u == (order.Usage{}) {
		delete(c.usage, h.owner)
	}
}

func (l *Lead) gain(n *Node, h Hold) {
	key := holdKey{h.Owner, h.File.Hash}
	if h.Durable {
		l.lookups.use(h.Owner)
		if n.holds[key] && slices.Contains(l.catalog.files[key.hash].holders, holder{n, h.Owner, true}) {
			return // the node has listed what it had told of
		}
	}
	l.drop(n, key)
	f := l.catalog.files[key.hash]
	if f == nil {
		f = &file{size: h.File.Size}
		l.catalog.files[key.hash] = f
	}
	l.catalog.count(f, holder{n, h.Owner, h.Durable}, 1)
	f.holders = append(f.holders, holder{n, h.Owner, h.Durable})
	n.holds[key] = true
	if l.catalog.owners[h.Owner] == nil {
		l.catalog.owners[h.Owner] = map[piece.Hash]int{}
	}
	l.catalog.owners[h.Owner][key.hash]++
	l.changed(key, h.Durable)
}

func (l *Lead) drop(n *Node, key holdKey) {
	if !n.holds[key] {
		return
	}
	delete(n.holds, key)
	f := l.catalog.files[key.hash]
	at := slices.IndexFunc(f.holders, func(h holder) bool { return h.node == n && h.owner == key.owner })
	durable := f.holders[at].durable
	if durable {
		l.catalog.era++
	}
	if f.holders = slices.Delete(f.holders, at, at+1); len(f.holders) == 0 {
		delete(l.catalog.files, key.hash)
	}
	l.catalog.count(f, holder{n, key.owner, durable}, -1)
	owned := l.catalog.owners[key.owner]
	if owned[key.hash]--; owned[key.hash] == 0 {
		delete(owned, key.hash)
	}
	if len(owned) == 0 {
		delete(l.catalog.owners, key.owner)
	}
	l.changed(key, durable)
}

// changed notes that a file gained or lost a holder.
func (l *Lead) changed(key holdKey, durable bool) {
	if durable {
		l.suspect(key)
	} else if l.catalog.owners[key.owner][key.hash] > 1 {
		return // it was held and still is; an empty slice is one file with thousands of labels
	}
	if known := l.catalog.labels[key.owner]; known != nil {
		for _, label := range known.byFile[key.hash] {
			l.touch(label, l.catalog.owners[key.owner][key.hash] == 0)
		}
	}
}

func (l *Lead) label(p Product) {
	known := l.catalog.labels[p.Label.Attempt]
	if known == nil {
		known = &labels{byPlace: map[Label][]*Product{}, byFile: map[piece.Hash][]Label{}}
		l.catalog.labels[p.Label.Attempt] = known
	}
	place := p.Label
	place.Cover, place.Run = 0, 0
	if slices.ContainsFunc(known.byPlace[place], func(q *Product) bool { return q.Label == p.Label && q.File == p.File }) {
		return
	}
	known.byPlace[place] = append(known.byPlace[place], &p)
	known.byFile[p.File.Hash] = append(known.byFile[p.File.Hash], place)
	l.touch(place, false)
	if a := l.byOwner[p.Label.Attempt]; a != nil {
		l.Scheduler.Hear(FileMade{a})
	}
}

// forget ends the labels of a file that has no other place.
func (k *labels) forget(place Label, hash piece.Hash) {
	delete(k.byFile, hash)
	k.byPlace[place] = slices.DeleteFunc(slices.Clone(k.byPlace[place]), func(p *Product) bool { return p.File.Hash == hash })
	if len(k.byPlace[place]) == 0 {
		delete(k.byPlace, place)
	}
}

// labelled lists the products with this label, whatever their cover and run.
func (c *catalog) labelled(place Label) []*Product {
	if known := c.labels[place.Attempt]; known != nil {
		return known.byPlace[place]
	}
	return nil
}

// held lists those of them that a live node holds.
func (c *catalog) held(place Label) []*Product {
	all := c.labelled(place)
	lost := func(p *Product) bool { return c.owners[place.Attempt][p.File.Hash] == 0 }
	if !slices.ContainsFunc(all, lost) {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), lost)
}

// holders lists the nodes that have a file, for any owner.
func (c *catalog) holders(hash piece.Hash) (nodes []*Node) {
	if f := c.files[hash]; f != nil {
		for _, h := range f.holders {
			if !slices.Contains(nodes, h.node) {
				nodes = append(nodes, h.node)
			}
		}
	}
	return nodes
}

// latestHolders names the last few nodes that got a file, in that order.
func (c *catalog) latestHolders(hash piece.Hash, most int) []piece.Node {
	nodes := make([]piece.Node, 0, most)
	if f := c.files[hash]; f != nil {
		for i := len(f.holders) - 1; i >= 0 && len(nodes) < most; i-- {
			if name := f.holders[i].node.name; !slices.Contains(nodes, name) {
				nodes = append(nodes, name)
			}
		}
	}
	slices.Reverse(nodes)
	return nodes
}

// keepers lists the nodes that have a file synced for one owner.
func (c *catalog) keepers(key holdKey) (nodes []*Node) {
	if f := c.files[key.hash]; f != nil {
		for _, h := range f.holders {
			if h.durable && h.owner == key.owner {
				nodes = append(nodes, h.node)
			}
		}
	}
	return nodes
}

func (c *catalog) inputs(files []piece.File) []Input {
	const sources = 3 // enough to ride out a failure; a popular file has hundreds
	inputs := make([]Input, len(files))
	for i, f := range files {
		inputs[i] = Input{File: f, From: c.latestHolders(f.Hash, sources)}
	}
	return inputs
}

func names(nodes []*Node) []piece.Node {
	out := make([]piece.Node, len(nodes))
	for i, n := range nodes {
		out[i] = n.name
	}
	return out
}

func compareKeys(a, b holdKey) int {
	return cmp.Or(cmp.Compare(a.owner, b.owner), compareHashes(a.hash, b.hash))
}

func compareHashes(a, b piece.Hash) int { return slices.Compare(a[:], b[:]) }
