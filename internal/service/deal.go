package service

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/crash"
	"braid/internal/piece"
	"braid/internal/store"
)

const splitCopies = 3

// PutSplit stores one split of an open load on three of this site's nodes.
func (s *Service) PutSplit(ctx context.Context, stream *connect.ClientStream[api.PutSplitRequest]) (*api.PutSplitResponse, error) {
	if !stream.Receive() {
		return nil, cmp.Or(stream.Err(), invalid("a split needs a header"))
	}
	head := stream.Msg()
	file, err := parseFile(head.File)
	if err != nil {
		return nil, err
	}
	if open, err := s.findLoad(ctx, head.Load); err != nil {
		return nil, err
	} else if !open {
		return nil, invalid("%s has been committed", head.Load.Id)
	}
	dir, err := s.Store.TempDir()
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	spool, err := os.Create(filepath.Join(dir, "split"))
	if err != nil {
		return nil, err
	}
	defer spool.Close()
	if err := receive(stream, file, spool); err != nil {
		return nil, err
	}
	hold := store.Hold{Owner: piece.Owner(head.Load.Id), File: file, Durable: true}
	nodes, err := s.Deal(ctx, hold, uint32(head.Index), spool)
	crash.SplitStored.Reach()
	return &api.PutSplitResponse{Nodes: each(nodes, text)}, err
}

func receive(stream *connect.ClientStream[api.PutSplitRequest], file piece.File, to io.Writer) error {
	sum, left := sha256.New(), file.Size
	for stream.Receive() {
		data := stream.Msg().Data
		if left -= int64(len(data)); left < 0 {
			break
		}
		if _, err := io.MultiWriter(to, sum).Write(data); err != nil {
			return err
		}
	}
	if stream.Err() == nil && (left != 0 || piece.Hash(sum.Sum(nil)) != file.Hash) {
		return invalid("split %v does not match its hash and size", file.Hash)
	}
	return stream.Err()
}

// Deal syncs a file on three live nodes, or on all if there are fewer. A node
// that fails is passed over for the next.
func (s *Service) Deal(ctx context.Context, hold store.Hold, index uint32, file io.ReaderAt) (holders []piece.Node, err error) {
	var failures []error
	for next := s.drainingLast(dealOrder(s.Mesh.Live(), hold.Owner, index)); len(holders) < splitCopies && len(next) > 0; {
		round := next[:min(splitCopies-len(holders), len(next))]
		next = next[len(round):]
		errs := make([]error, len(round))
		var pushing sync.WaitGroup
		for i, node := range round {
			pushing.Go(func() { errs[i] = s.push(ctx, node, hold, io.NewSectionReader(file, 0, hold.Size)) })
		}
		pushing.Wait()
		for i, err := range errs {
			if err == nil {
				holders = append(holders, round[i])
			} else {
				failures = append(failures, err)
			}
		}
	}
	// A node that is cut off sees only itself alive, and must not trust that.
	need := max(min(splitCopies, len(s.Mesh.Live())), min(splitCopies, len(s.Mesh.Roster()))-1)
	if len(holders) >= need {
		return holders, nil
	}
	code := connect.CodeUnavailable
	if len(failures) > 0 && !slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, store.ErrFull) }) {
		code = connect.CodeResourceExhausted
	}
	short := fmt.Errorf("a split needs %d nodes of %s, and only %d could store it", need, s.site, len(holders))
	return nil, connect.NewError(code, errors.Join(append([]error{short}, failures...)...))
}

// dealOrder turns the nodes so that a load's splits go round them evenly,
// whichever node deals each, and different loads begin at different nodes.
func dealOrder(nodes []piece.Node, load piece.Owner, index uint32) []piece.Node {
	first := (uint64(crc32.ChecksumIEEE([]byte(load))) + uint64(index)*splitCopies) % uint64(len(nodes))
	return slices.Concat(nodes[first:], nodes[:first])
}

func (s *Service) push(ctx context.Context, to piece.Node, hold store.Hold, file io.Reader) error {
	if to == s.Mesh.Self() {
		return s.Store.Put(hold, file)
	}
	ctx, cancel := s.Mesh.WhileAlive(ctx, to)
	defer cancel()
	return store.Push(ctx, s.Mesh, to, hold, file)
}
