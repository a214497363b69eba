package deal

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/storage/store"
)

const (
	// checkLimit outlasts the time in which a paused node is given up.
	checkLimit    = 4 * time.Second
	checkedAtOnce = 16
)

// Unfound asks the node to which each of a load's splits and lists was dealt first, and gives the files that none of those has.
// Other nodes may have them, which only the lead can find out, by asking all. It asks no node that is down or among the passed over.
func Unfound(ctx context.Context, m *mesh.Mesh, load piece.Owner, splits []piece.Split, lists []piece.File, passedOver []piece.Node) (files []piece.Hash) {
	live := liveMembers(m)
	// Where every node has a copy, splits have no home.
	byHome, asked := map[uint32]piece.Node{0: m.Self()}, map[piece.Node]bool{}
	for _, member := range live {
		byHome[homeAt(member.Node)] = member.Node
	}
	for _, split := range splits {
		files, asked[byHome[split.Home]] = append(files, split.Hash), true
	}
	for _, list := range lists {
		holders, _ := pick(turn(slices.Clone(live), load, ListIndex(list.Hash)), nil, Copies)
		if files = append(files, list.Hash); !slices.ContainsFunc(holders, func(n mesh.Member) bool { return asked[n.Node] }) {
			asked[holders[0].Node] = true
		}
	}
	var (
		mu     sync.Mutex
		found  = map[piece.Hash]bool{}
		asking errgroup.Group
	)
	asking.SetLimit(checkedAtOnce)
	for node := range asked {
		if node == "" || slices.Contains(passedOver, node) {
			continue
		}
		asking.Go(func() error {
			offered := offeredBy(ctx, m, node, load)
			mu.Lock()
			defer mu.Unlock()
			for _, hash := range offered {
				found[hash] = true
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return slices.DeleteFunc(files, func(hash piece.Hash) bool { return found[hash] })
}

// offeredBy gives nothing for a node that does not answer.
func offeredBy(ctx context.Context, m *mesh.Mesh, node piece.Node, load piece.Owner) []piece.Hash {
	ctx, cancel := context.WithTimeout(ctx, checkLimit)
	defer cancel()
	ctx, stop := m.WhileAlive(ctx, node)
	defer stop()
	files, _ := store.Offered(ctx, m, node, load)
	return files
}
