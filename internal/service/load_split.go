package service

import (
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/crash"
	"braid/internal/deal"
	"braid/internal/piece"
	"braid/internal/store"
)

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
	if err := s.checkOpen(ctx, head.Load); err != nil {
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
