package membership

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
	"braid/internal/storage/store"
)

func TestAnHeirsNodesReadTheirCopiesAtTheSameTime(t *testing.T) {
	nodes := []piece.Node{"a/0", "a/1", "a/2"}
	c, byNode := meshtest.Start(t, nodes...), map[piece.Node][]store.Hold{}
	var reading atomic.Int32
	allRead := make(chan struct{})
	for _, node := range nodes {
		byNode[node] = []store.Hold{{Owner: "load"}}
		mesh.Serve(c.Mesh(node), "store.Vouch", func(ctx context.Context, holds *[]store.Hold) (*[]store.Hold, error) {
			if int(reading.Add(1)) == len(nodes) {
				close(allRead)
			}
			select {
			case <-allRead:
				return holds, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
	}
	if copies, err := countVouched(t.Context(), c.Mesh("a/0"), byNode); err != nil || copies[piece.Hash{}] != len(nodes) {
		t.Errorf("the copies are %v (%v)", copies, err)
	}
}

func TestAnHeirHasTimeToWriteAndReadALoadOfTerabytesOnOneDisk(t *testing.T) {
	const splits, size, diskRate = 20_000, 256 << 20, 100e6
	takes := 2 * time.Duration(splits*size/int64(diskRate)) * time.Second
	if limit := timeToInherit(slices.Repeat([]piece.Split{{File: piece.File{Size: size}}}, splits)); limit < takes {
		t.Errorf("it takes %v, and is given %v", takes, limit)
	}
}
