package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"braid/api"
)

const (
	// worthAConnection, in bytes, is the size from which passing a split on costs a node more than a TLS handshake.
	worthAConnection = 1 << 20
	// mostUnreached bounds the time that a load loses if a firewall lets it reach only the nodes of its profile.
	mostUnreached = 3
)

// Put stores the load's index'th split, a Parquet file, on the site's nodes. The caller
// adds its rows, partition and statistics to the result, for Commit.
func (l *Load) Put(ctx context.Context, index int, split io.ReadSeeker) (*api.Split, error) {
	sum := sha256.New()
	size, err := io.Copy(sum, split)
	if err != nil {
		return nil, err
	}
	stored := &api.Split{File: &api.File{Hash: sum.Sum(nil), Size: size}}
	put := func(node api.BraidClient) error {
		if _, err := split.Seek(0, io.SeekStart); err != nil {
			return err
		}
		res, err := putFile(ctx, node.PutSplit, &api.PutSplitRequest{Load: l.Load, File: stored.File, Index: int32(index)}, split)
		stored.Home = res.GetHome()
		return err
	}
	if address := l.holderOf(index, size); address != "" {
		if put(api.NewBraidClient(api.WithVersion(&http.Client{Transport: l.client.signed}), "https://"+address)) == nil {
			return stored, nil
		}
		l.mu.Lock()
		l.unreached = append(l.unreached, address) // if the split is at fault, the profile's node says so too
		l.mu.Unlock()
	}
	return stored, l.client.try(ctx, l.client.patience, put)
}

// holderOf gives the address of a node that will hold a split, or "" if the split should go to a node of the profile.
func (l *Load) holderOf(index int, size int64) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.Holders) == 0 || size < worthAConnection || len(l.unreached) >= mostUnreached {
		return ""
	}
	if address := l.Holders[uint32(index)%uint32(len(l.Holders))]; !slices.Contains(l.unreached, address) {
		return address
	}
	return ""
}

// A fileStream carries one file to a node.
type fileStream = connect.ClientStreamForClientSimple[api.PutSplitRequest, api.PutSplitResponse]

func putFile(ctx context.Context, open func(context.Context) (*fileStream, error), head *api.PutSplitRequest, split io.Reader) (*api.PutSplitResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := open(ctx)
	if err != nil {
		return nil, err
	}
	buffer := make([]byte, api.ChunkSize)
	// When a send fails, it is the response that says why.
	for message := head; stream.Send(message) == nil; {
		n, err := split.Read(buffer)
		if n == 0 && errors.Is(err, io.EOF) {
			break
		} else if n == 0 && err != nil {
			return nil, err
		}
		message = &api.PutSplitRequest{Data: buffer[:n]}
	}
	return stream.CloseAndReceive()
}
