// Package deal puts a split of input on the disks of its site.
//
// Input is kept nowhere else, so a split is synced on three nodes before the load
// that names it is committed. Any node can deal, and dealing a split again does no
// harm. From then on it is the site's lead that replaces a lost copy.
package deal

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/storage/store"
)

// Copies is how many nodes hold each split, at a site that has so many.
const Copies = 3

// Split syncs a load's index'th split on live nodes of this node's site, and lists
// them. A node that fails is passed over for the next. If too few could store it,
// the error's code says whether another try may do better.
func Split(ctx context.Context, m *mesh.Mesh, own *store.Store, hold store.Hold, index uint32, file io.ReaderAt) ([]piece.Node, error) {
	return complete(ctx, m, own, hold, index, file, nil)
}

// Home gives piece.Split.Home for a split that Split put on these nodes. Splits of one load that share their first node share the
// others too, unless the site's nodes changed meanwhile. Where every node has a copy, it does not matter which are mapped together.
func Home(m *mesh.Mesh, holders []piece.Node) uint32 {
	if len(holders) == 0 || len(holders) >= len(m.Roster()) {
		return 0
	}
	return homeAt(holders[0])
}

func homeAt(node piece.Node) uint32 { return crc32.ChecksumIEEE([]byte(node)) }

// ListIndex is the index under which a list is dealt.
func ListIndex(list piece.Hash) uint32 { return binary.BigEndian.Uint32(list[:]) }

// Receivers lists the addresses of the nodes to which a loader had best send a load's splits: that of index i at place i modulo their number.
func Receivers(m *mesh.Mesh, load piece.Owner) []string {
	lead, _ := m.Lead(m.Self().Site())
	return receivers(liveMembers(m), lead, load)
}

// receivers names one of each split's holders, which then passes on only two copies. It spares the lead and the ledger's voters,
// whose delays hold up the whole site, if that adds no more than a third to the other nodes' work.
func receivers(nodes []mesh.Member, lead piece.Node, load piece.Owner) (addresses []string) {
	if len(nodes) <= Copies {
		return nil
	}
	isBusy := func(n mesh.Member) bool { return n.Voter || n.Node == lead }
	spares := 4*len(slices.DeleteFunc(slices.Clone(nodes), isBusy)) >= 3*len(nodes)
	circle := turn(nodes, load, 0)
	for index := range circle {
		var best mesh.Member
		for try := range Copies { // a different one comes first in each lap of the circle
			best = circle[(index*Copies+(index*Copies/len(circle)+try)%Copies)%len(circle)]
			if !best.Draining && !(spares && isBusy(best)) {
				break
			}
		}
		addresses = append(addresses, best.Addr)
	}
	return addresses
}

// Likely names up to two other live nodes, of which one has a load's index'th split unless the site's nodes have changed since Split.
// The second is for a split that was dealt before some node went down.
func Likely(m *mesh.Mesh, load piece.Owner, index uint32) (nodes []piece.Node) {
	for _, among := range [][]mesh.Member{liveMembers(m), m.Roster()} {
		holders, _ := pick(turn(among, load, index), nil, Copies)
		if i := slices.IndexFunc(holders, func(n mesh.Member) bool { return n.Alive && n.Node != m.Self() }); i >= 0 {
			nodes = append(nodes, holders[i].Node)
		}
	}
	return slices.Compact(nodes)
}

func liveMembers(m *mesh.Mesh) []mesh.Member {
	return slices.DeleteFunc(m.Roster(), func(n mesh.Member) bool { return !n.Alive && n.Node != m.Self() })
}

// complete deals a split to as many nodes as its holders fall short by.
func complete(ctx context.Context, m *mesh.Mesh, own *store.Store, hold store.Hold, index uint32, file io.ReaderAt, holders []piece.Node) ([]piece.Node, error) {
	holds := func(n mesh.Member) bool { return slices.Contains(holders, n.Node) }
	next := slices.DeleteFunc(turn(liveMembers(m), hold.Owner, index), holds)
	took := slices.DeleteFunc(m.Roster(), func(n mesh.Member) bool { return !holds(n) })
	var failures []error
	for len(holders) < Copies && len(next) > 0 {
		var round []mesh.Member
		round, next = pick(next, took, Copies-len(took))
		errs := make([]error, len(round))
		var pushing sync.WaitGroup
		for i, node := range round {
			pushing.Go(func() { errs[i] = push(ctx, m, own, node.Node, hold, io.NewSectionReader(file, 0, hold.Size)) })
		}
		pushing.Wait()
		for i, err := range errs {
			if err == nil {
				took, holders = append(took, round[i]), append(holders, round[i].Node)
			} else {
				failures = append(failures, err)
			}
		}
	}
	full := len(slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return !errors.Is(err, store.ErrFull) }))
	need := enoughBeside(full, len(m.Live()), len(m.Roster()))
	if len(holders) >= need {
		return holders, nil
	}
	code := connect.CodeUnavailable
	if full > 0 && full == len(failures) {
		code = connect.CodeResourceExhausted
	}
	short := fmt.Errorf("a split needs %d nodes of %s, and only %d could store it", need, m.Self().Site(), len(holders))
	return nil, connect.NewError(code, errors.Join(append([]error{short}, failures...)...))
}

// enough is the fewest copies that will do. It excuses one for a node that is down,
// and no more: a node that is cut off sees only itself alive, and must not trust that.
func enough(live, all int) int { return max(min(Copies, live), min(Copies, all)-1) }

// enoughBeside excuses a node whose disk is full as it does one that is down, but never down to a single
// copy: disks tend to fill together, and nothing would make a second one until somebody makes room.
func enoughBeside(full, live, all int) int {
	return max(enough(live-full, all), min(2, enough(live, all)))
}

// turn orders the nodes so that a load's splits go round them evenly, whichever node deals
// each. Every load has an order of its own. Otherwise a node would share its files with a few
// neighbours only, and they alone would have to serve the repair when it is lost.
func turn(nodes []mesh.Member, load piece.Owner, index uint32) []mesh.Member {
	shuffle := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(load))), 0))
	shuffle.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	// Each rack's nodes are spaced equally round the circle, so that pick seldom has to skip one.
	size, seen, place := map[string]float64{}, map[string]float64{}, map[piece.Node]float64{}
	for _, n := range nodes {
		size[n.Rack]++
	}
	for _, n := range nodes {
		place[n.Node] = (seen[n.Rack] + 0.5) / size[n.Rack]
		seen[n.Rack]++
	}
	slices.SortFunc(nodes, func(a, b mesh.Member) int {
		return cmp.Or(cmp.Compare(place[a.Node], place[b.Node]), cmp.Compare(a.Rack, b.Rack))
	})
	first := (shuffle.Uint64N(uint64(len(nodes))) + uint64(index)*Copies) % uint64(len(nodes))
	return slices.Concat(nodes[first:], nodes[:first])
}

// pick takes the first few of the nodes, but passes over those that are draining, and then
// those in a rack that has a copy, for as long as there are others.
func pick(nodes, holders []mesh.Member, few int) (picked, rest []mesh.Member) {
	rest = slices.Clone(nodes)
	for len(picked) < few && len(rest) > 0 {
		chosen := slices.Concat(holders, picked)
		drawback := func(n mesh.Member) (points int) {
			for _, c := range chosen {
				if n.Rack != "" && n.Rack == c.Rack {
					points++
				}
			}
			if n.Draining {
				points += Copies
			}
			return points
		}
		best := slices.MinFunc(rest, func(a, b mesh.Member) int { return cmp.Compare(drawback(a), drawback(b)) })
		picked, rest = append(picked, best), slices.DeleteFunc(rest, func(n mesh.Member) bool { return n == best })
	}
	return picked, rest
}

func push(ctx context.Context, m *mesh.Mesh, own *store.Store, to piece.Node, hold store.Hold, file io.Reader) error {
	if to == m.Self() {
		return own.Put(hold, file)
	}
	ctx, cancel := m.WhileAlive(ctx, to)
	defer cancel()
	return store.Push(ctx, m, to, hold, file)
}
