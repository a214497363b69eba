package ledgertest

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// closingKV refuses reads once it is closed, as a gRPC server would. The client calls etcd directly, and a read of
// a stopped etcd ends the process, so a goroutine that outlived its test would fail all the tests of its package.
type closingKV struct {
	pb.KVClient
	mu     sync.RWMutex
	closed bool
}

// close waits for the reads that are under way.
func (c *closingKV) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
}

func (c *closingKV) Range(ctx context.Context, req *pb.RangeRequest, options ...grpc.CallOption) (*pb.RangeResponse, error) {
	return whileOpen(c, func() (*pb.RangeResponse, error) { return c.KVClient.Range(ctx, req, options...) })
}

func (c *closingKV) Txn(ctx context.Context, req *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	return whileOpen(c, func() (*pb.TxnResponse, error) { return c.KVClient.Txn(ctx, req, options...) })
}

func whileOpen[R any](c *closingKV, call func() (*R, error)) (*R, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.closed {
		return nil, status.Error(codes.Unavailable, "the test's etcd has stopped")
	}
	return call()
}
