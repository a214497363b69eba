package voter

// This file lets a node read its copy of the ledger while too few voters are up to vouch for its disk, as after a power cut
// from which one site returns. `braid get --unconfirmed` needs that.
//
// Etcd is run, since the latest writes are only in its log. But it has no route to any other member and none to it, so it
// cannot vote, and it serves only reads that are allowed to be behind. The node raises no mark meanwhile.

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"braid/internal/base/ctxtime"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
)

const (
	// aloneAfter is long enough that a cluster whose nodes start together does not start etcd twice.
	aloneAfter = 5 * time.Second
	// aloneSocket takes the place of peerSocket. The proxy leads nothing to it.
	aloneSocket = "alone:0"
)

// readAlone serves such reads from aloneAfter on, until it is stopped.
func (t *tenure) readAlone(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		if ctxtime.Sleep(ctx, aloneAfter); ctx.Err() != nil {
			return
		}
		err := t.runAlone(ctx)
		for errors.Is(err, errOutgrown) && ctx.Err() == nil {
			ctxtime.Sleep(ctx, markEvery)
			err = t.runAlone(ctx)
		}
		if ctx.Err() == nil {
			t.log.Warn("ledger: this node's copy cannot be read until most voters are back", "err", err)
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}

func (t *tenure) runAlone(ctx context.Context) (err error) {
	sockets := filepath.Join(t.config.Dir, socketDir)
	proxy, err := startProxy(t.mesh, t.config.group, t.seat, sockets, &t.copied)
	if err != nil {
		return err
	}
	defer proxy.close()
	memberList, _ := t.known()
	orders := t.orders(memberList)
	orders.Alone = true
	child, err := startProcess(orders, sockets, t.log)
	if err != nil {
		return err
	}
	defer child.stop()
	watching, endWatch := context.WithCancel(ctx)
	memory := make(chan error, 1)
	go func() { memory <- t.memory.watch(watching, child) }()
	defer func() {
		endWatch()
		if stopped := <-memory; !errors.Is(stopped, watching.Err()) {
			err = stopped
		}
	}()
	if _, err := child.call(ctx, "Report", struct{}{}); err != nil {
		return err
	}
	t.set(func() { t.alone = true })
	defer t.set(func() { t.alone = false })
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-child.ended:
		return errors.New("etcd has ended")
	}
}

var errAlone = errors.New("too few voters are up for this member to rejoin")

// onlyLocalReads is needed since an old disk may show its member as the only voter, which would then commit alone.
func onlyLocalReads(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	switch r := request.(type) {
	case *pb.StatusRequest:
		return handle(ctx, request)
	case *pb.TxnRequest:
		if txn.IsTxnReadonly(r) && txn.IsTxnSerializable(r) {
			return handle(ctx, request)
		}
	}
	return nil, errAlone
}
