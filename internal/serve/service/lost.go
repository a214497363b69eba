package service

// This file finds the partitions of loads that no job could read. A mistake either way is safe:
// healing what was only out of reach swaps rows for the same rows, and a loss that is missed
// fails the next job that needs it, which also makes it known.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/storage/store"
)

const (
	// verifyFor bounds the time for which nodes read splits from their disks, to find what is gone or
	// corrupt without their knowing. At 100 MB/s on each of 100 nodes that is 50 GB. For the rest, the
	// lead's list counts.
	verifyFor    = 5 * time.Second
	verifyAtOnce = 16 // splits in one call, so that little is wasted when the time is up
	// reportWithin is how long a node that has just started, or found a new lead, may take to list its files.
	reportWithin = time.Second
)

// lostHere gives the search for the partitions of this site's loads in which some split, or the list of them, has no sound copy on
// a live node. A command searches again for each load that it heals, and need wait for late reports only the first time.
func (s *Service) lostHere(hasWaited bool) func(context.Context, []tabledb.Load) ([]tabledb.LoadPartition, error) {
	wait := reportWithin
	if hasWaited {
		wait = 0
	}
	return func(ctx context.Context, loads []tabledb.Load) ([]tabledb.LoadPartition, error) {
		return s.lostAt(ctx, s.site, loads, wait, func(holders map[piece.Hash][]piece.Node) { s.verify(ctx, holders) })
	}
}

// lostAt goes by a site's lead, less the holders that check takes out. What is missing, it asks for again after a wait.
func (s *Service) lostAt(ctx context.Context, site piece.Site, loads []tabledb.Load, wait time.Duration, check func(holders map[piece.Hash][]piece.Node)) (lost []tabledb.LoadPartition, err error) {
	owners, files := map[piece.Hash][]tabledb.LoadPartition{}, map[piece.Owner][]piece.Hash{}
	var hashes []piece.Hash
	began := time.Now()
	need := func(file piece.File, load tabledb.Load, partitions ...string) {
		for _, name := range partitions {
			owners[file.Hash] = append(owners[file.Hash], tabledb.LoadPartition{Load: load.ID, Partition: name})
		}
		hashes, files[load.ID] = append(hashes, file.Hash), append(files[load.ID], file.Hash)
	}
	held, err := s.Ledger.Lists().AllStored(ctx, loads)
	if err == nil && slices.ContainsFunc(held, func(h tabledb.StoredFiles) bool { return h.IsLost }) && wait > 0 && ctxtime.Sleep(ctx, time.Until(began.Add(wait))) {
		held, err = s.Ledger.Lists().AllStored(ctx, loads)
	}
	if err != nil {
		return nil, err
	}
	for i, load := range loads {
		listed := each(load.Only(func(p tabledb.Partition) bool { return p.Splits > 0 }).Partitions, func(p tabledb.Partition) string { return p.Name })
		if held[i].IsLost {
			lost = append(lost, each(listed, func(name string) tabledb.LoadPartition { return tabledb.LoadPartition{Load: load.ID, Partition: name} })...)
		}
		for _, split := range held[i].Splits {
			need(split.File, load, split.Partition)
		}
		for _, file := range held[i].Lists {
			need(file, load, listed...)
		}
	}
	holders, err := s.LocateOwned(ctx, s.Mesh, site, files)
	missing := func() []piece.Hash {
		return slices.DeleteFunc(slices.Clone(hashes), func(hash piece.Hash) bool { return len(holders[hash]) > 0 })
	}
	if err == nil && len(missing()) > 0 && wait > 0 && ctxtime.Sleep(ctx, wait) {
		holders, err = s.LocateOwned(ctx, s.Mesh, site, files)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("ask %s which splits it has: %w", site, err))
	}
	check(holders)
	for _, hash := range missing() {
		lost = append(lost, owners[hash]...)
	}
	return lost, nil
}

// verify has each split's first holder read it. If that copy is bad it is taken off the list, and the next is read.
func (s *Service) verify(ctx context.Context, holders map[piece.Hash][]piece.Node) {
	ctx, cancel := context.WithTimeout(ctx, verifyFor)
	defer cancel()
	var doubted []piece.Hash
	for hash := range holders {
		doubted = append(doubted, hash)
	}
	for len(doubted) > 0 {
		byNode := map[piece.Node][]piece.Hash{}
		for _, hash := range doubted {
			if nodes := holders[hash]; len(nodes) > 0 {
				byNode[nodes[0]] = append(byNode[nodes[0]], hash)
			}
		}
		doubted = nil
		var mu sync.Mutex
		var asking sync.WaitGroup
		for node, hashes := range byNode {
			asking.Go(func() {
				bad := s.badCopies(ctx, node, hashes)
				mu.Lock()
				defer mu.Unlock()
				doubted = append(doubted, bad...)
			})
		}
		asking.Wait()
		for _, hash := range doubted {
			holders[hash] = holders[hash][1:]
		}
	}
}

// badCopies has what a node found before it, or the time, gave out.
func (s *Service) badCopies(ctx context.Context, node piece.Node, hashes []piece.Hash) (bad []piece.Hash) {
	for some := range slices.Chunk(hashes, verifyAtOnce) {
		sound, err := store.Sound(ctx, s.Mesh, node, some)
		if err != nil {
			break
		}
		for i, hash := range some {
			if !sound[i] {
				bad = append(bad, hash)
			}
		}
	}
	return bad
}
