package lead

import (
	"cmp"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// The catalog knows which node holds which file, and what each file contains.
// The two are kept apart: a label outlives the loss of its file, and is good
// again if the file comes back. It has synced files only while they are in use (lookup.go).
type catalog struct {
	files  map[piece.Hash][]holder            // in the order in which they got it
	owners map[piece.Owner]map[piece.Hash]int // how many nodes hold each file
	usage  map[piece.Owner]order.Usage        // the bytes of those copies
	labels map[piece.Owner]labels
	// unsynced counts each owner's holds that are, and scratch adds up their bytes.
	unsynced map[piece.Owner]int
	scratch  int64
	// answered is the last lookup that every connected node has answered.
	answered uint64
	era      int // changes whenever a synced copy goes
}

type holder struct {
	node    *Node
	owner   piece.Owner
	size    int64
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
		files: map[piece.Hash][]holder{}, owners: map[piece.Owner]map[piece.Hash]int{},
		usage: map[piece.Owner]order.Usage{}, labels: map[piece.Owner]labels{}, unsynced: map[piece.Owner]int{}, era: 1,
	}
}

// count adds a hold to the totals if sign is 1, or takes it away if sign is -1.
func (c *catalog) count(hash piece.Hash, h holder, sign int) {
	u, size := c.usage[h.owner], int64(sign)*h.size
	if h.durable {
		u.Synced += size
		tally(h.node.synced, h.owner, size)
	} else {
		u.Scratch, c.scratch, h.node.scratch = u.Scratch+size, c.scratch+size, h.node.scratch+size
		tally(c.unsynced, h.owner, sign)
	}
	if c.owners[h.owner] == nil {
		c.owners[h.owner] = map[piece.Hash]int{}
	}
	c.usage[h.owner] = u
	if tally(c.owners[h.owner], hash, sign); len(c.owners[h.owner]) == 0 {
		delete(c.owners, h.owner)
		delete(c.usage, h.owner)
	}
}

// tally adds to a count, and leaves no entry for one that comes to zero.
func tally[K comparable, N int | int64](counts map[K]N, key K, n N) {
	if counts[key] += n; counts[key] == 0 {
		delete(counts, key)
	}
}

func (l *Lead) gain(n *Node, h Hold) {
	key, by := holdKey{h.Owner, h.File.Hash}, holder{n, h.Owner, h.File.Size, h.Durable}
	if h.Durable {
		l.lookups.use(h.Owner)
		if n.holds[key] && slices.Contains(l.catalog.files[key.hash], by) {
			return // the node has listed what it had told of
		}
	}
	l.drop(n, key)
	l.catalog.files[key.hash] = append(l.catalog.files[key.hash], by)
	n.holds[key] = true
	l.catalog.count(key.hash, by, 1)
	l.changed(key, h.Durable)
}

func (l *Lead) drop(n *Node, key holdKey) {
	if !n.holds[key] {
		return
	}
	delete(n.holds, key)
	holders := l.catalog.files[key.hash]
	at := slices.IndexFunc(holders, func(h holder) bool { return h.node == n && h.owner == key.owner })
	by := holders[at]
	if by.durable {
		l.catalog.era++
	}
	if l.catalog.files[key.hash] = slices.Delete(holders, at, at+1); len(holders) == 1 {
		delete(l.catalog.files, key.hash)
	}
	l.catalog.count(key.hash, by, -1)
	l.changed(key, by.durable)
}

// changed notes that a file gained or lost a holder.
func (l *Lead) changed(key holdKey, durable bool) {
	if durable {
		l.suspect(key)
	} else if l.catalog.owners[key.owner][key.hash] > 1 {
		return // it was held and still is; an empty piece is one file with thousands of labels
	}
	for _, label := range l.catalog.labels[key.owner].byFile[key.hash] {
		l.touch(label, l.catalog.owners[key.owner][key.hash] == 0)
	}
}

func (l *Lead) label(p Product) {
	known, ok := l.catalog.labels[p.Label.Attempt]
	if !ok {
		known = labels{byPlace: map[Label][]*Product{}, byFile: map[piece.Hash][]Label{}}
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
func (k labels) forget(place Label, hash piece.Hash) {
	delete(k.byFile, hash)
	k.byPlace[place] = slices.DeleteFunc(slices.Clone(k.byPlace[place]), func(p *Product) bool { return p.File.Hash == hash })
	if len(k.byPlace[place]) == 0 {
		delete(k.byPlace, place)
	}
}

// labelled lists the products with this label, whatever their cover and run.
func (c *catalog) labelled(place Label) []*Product { return c.labels[place.Attempt].byPlace[place] }

// held lists those of them that a live node holds.
func (c *catalog) held(place Label) []*Product {
	return without(c.labelled(place), func(p *Product) bool { return c.owners[place.Attempt][p.File.Hash] == 0 })
}

// without leaves the products as they are, and copies them only if some must go, which is rare.
func without(all []*Product, unwanted func(*Product) bool) []*Product {
	if !slices.ContainsFunc(all, unwanted) {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), unwanted)
}

// holders lists the nodes that have a file, for any owner.
func (c *catalog) holders(hash piece.Hash) (nodes []*Node) {
	for _, h := range c.files[hash] {
		if !slices.Contains(nodes, h.node) {
			nodes = append(nodes, h.node)
		}
	}
	return nodes
}

// locate gives each input the last few nodes that got its file, in that order.
func (c *catalog) locate(inputs []Input) {
	const sources = 3 // enough to ride out a failure; a popular file has hundreds
	all := make([]piece.Node, 0, len(inputs))
	for i := range inputs {
		first := len(all)
		for _, h := range slices.Backward(c.files[inputs[i].File.Hash]) {
			if len(all)-first == sources {
				break
			}
			if !slices.Contains(all[first:], h.node.name) {
				all = append(all, h.node.name)
			}
		}
		slices.Reverse(all[first:])
		inputs[i].From = slices.Clip(all[first:]) // a combine has thousands of inputs, so they share an array
	}
}

// keepers lists the nodes that have a file synced for one owner.
func (c *catalog) keepers(key holdKey) (nodes []*Node) {
	for _, h := range c.files[key.hash] {
		if h.durable && h.owner == key.owner {
			nodes = append(nodes, h.node)
		}
	}
	return nodes
}

func (c *catalog) inputs(files []piece.File) []Input {
	inputs := unlocated(files)
	c.locate(inputs)
	return inputs
}

func unlocated(files []piece.File) []Input {
	inputs := make([]Input, len(files))
	for i, f := range files {
		inputs[i].File = f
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
