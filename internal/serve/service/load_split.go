package service

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/storage/deal"
	"braid/internal/storage/store"
)

// PutSplit stores one split of an open load on three of this site's nodes.
func (s *Service) PutSplit(ctx context.Context, stream *connect.ClientStream[api.PutSplitRequest]) (*api.PutSplitResponse, error) {
	return upload{s}.store(ctx, stream, func(load *api.Load, _ piece.File) error { return s.checkOpen(ctx, load) })
}

// An upload is one file that a client streams to this site.
type upload struct{ *Service }

// store keeps it for the owner that the stream names, if a check of the two passes.
func (s upload) store(ctx context.Context, stream *connect.ClientStream[api.PutSplitRequest], check func(*api.Load, piece.File) error) (*api.PutSplitResponse, error) {
	if !stream.Receive() {
		return nil, cmp.Or(stream.Err(), invalid("a split needs a header"))
	}
	head := stream.Msg()
	file, err := parseFile(head.File)
	if err != nil {
		return nil, err
	}
	if err := check(head.Load, file); err != nil {
		return nil, err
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
	nodes, err := deal.Split(ctx, s.Mesh, s.Store, hold, uint32(head.Index), spool)
	crash.SplitStored.Reach()
	return &api.PutSplitResponse{Nodes: each(nodes, text), Home: deal.Home(s.Mesh, nodes)}, err
}

// reusedAtOnce bounds a call of ReuseSplits.
const reusedAtOnce = 1024

// ReuseSplits has the holders of an earlier load's splits keep them for an open load too.
func (s *Service) ReuseSplits(ctx context.Context, req *api.ReuseSplitsRequest) (*api.ReuseSplitsResponse, error) {
	files, err := parseAll(req.Files, parseFile)
	if err := cmp.Or(s.checkOpen(ctx, req.Load), err); err != nil {
		return nil, err
	}
	from, to := piece.Owner(req.From), piece.Owner(req.Load.Id)
	if !tabledb.OfOneTable(from, to) || len(files) > reusedAtOnce {
		return nil, invalid("a load may reuse only the splits of a load of its own table, and %d at a time", reusedAtOnce)
	}
	holders, err := s.LocateOwned(ctx, s.Mesh, s.site, map[piece.Owner][]piece.Hash{from: each(files, func(f piece.File) piece.Hash { return f.Hash })})
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("find the splits of %s: %w", from, err))
	}
	for _, file := range files {
		if found, err := deal.Again(ctx, s.Mesh, s.Store, from, store.Hold{Owner: to, File: file, Durable: true}, holders[file.Hash]); !found || err != nil {
			return new(api.ReuseSplitsResponse), err
		}
	}
	return &api.ReuseSplitsResponse{Reused: true}, nil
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
