package voter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"google.golang.org/grpc"

	"braid/internal/ledger/kv"
)

const (
	childEnv     = "BRAID_LEDGER_CHILD"
	peerSocket   = "peer:0"
	clientSocket = "client:0"

	// A leader's death costs 3 to 6 s. Shorter timeouts caused elections on a
	// saturated link.
	heartbeat     = 300 * time.Millisecond
	electionBeats = 10

	maxRequest = kv.MostBytes
	// Past revisions serve only reads in progress and watches that reconnect.
	keptRevisions = 5000
	// keptEntries of the log spare a site that was dark a whole snapshot. The reference night writes
	// about a thousand, of 2 KB each, and each member holds them in memory.
	keptEntries   = 10_000
	changeTimeout = 10 * time.Second
	// reachPoll is small beside a round trip between sites.
	reachPoll = 5 * time.Millisecond
)

// childOrders is what a child is told at its start.
type childOrders struct {
	Dir        string
	MemoDir    string
	Self       Member
	MemberList MemberList
	Heartbeat  time.Duration
	Alone      bool // see alone.go
	Group      group
}

// RunChildIfAsked must come first in main and in TestMain. In a process that a
// node started to run its etcd member, it never returns.
func RunChildIfAsked() {
	text := os.Getenv(childEnv)
	if text == "" {
		return
	}
	// A signal to the whole group is for the parent, which then ends the child.
	signal.Ignore(os.Interrupt, syscall.SIGTERM)
	fmt.Fprintln(os.Stderr, runChild(text))
	os.Exit(1)
}

func runChild(text string) error {
	var orders childOrders
	if err := json.Unmarshal([]byte(text), &orders); err != nil {
		return err
	}
	digestPath := filepath.Join(filepath.Dir(orders.Dir), digestFile)
	control := &Control{group: orders.Group, origin: orders.MemberList.Origin, started: make(chan struct{}), ready: make(chan struct{}), digestPath: digestPath, failed: make(chan error, 2)}
	calls := rpc.NewServer()
	if err := calls.Register(control); err != nil {
		return err
	}
	// After each read that blocks in the kernel, Go's monitor thread polls for 10 ms before it gives
	// the reader's processor away. That was half of an idle member's CPU.
	if err := syscall.SetNonblock(syscall.Stdin, true); err != nil {
		return fmt.Errorf("make the pipe from the node non-blocking: %w", err)
	}
	go calls.ServeConn(pipes{orphanReader{os.NewFile(uintptr(syscall.Stdin), "the pipe from the node")}, os.Stdout})

	if orders.Group == ledgerGroup {
		wal.SegmentSizeBytes = logSegmentBytes
	}
	appliedPath := filepath.Join(filepath.Dir(orders.Dir), appliedFile)
	noted, unread := readApplied(appliedPath)
	if !orders.Alone { // which neither votes nor confirms
		if err := errors.Join(unread, checkApplied(orders.Dir, noted)); err != nil {
			return err
		}
	}
	server, err := startServer(orders, control.failed)
	if err != nil {
		return err
	}
	control.server = server
	if err := control.scrub(); err != nil {
		return err
	}
	close(control.started)
	go func() { control.failed <- control.keepScrubbing() }()
	if !orders.Alone {
		go control.awaitReady(orders.Group)
		go keepMaintaining(server)
		go keepNotingApplied(server, appliedPath, noted)
	}
	go func() { control.failed <- control.serveClients(orders.Alone) }()
	select {
	case err = <-control.failed:
	case <-server.StopNotify():
		err = fmt.Errorf("etcd stopped itself")
	}
	return err
}

// orphanReader ends the process when its parent is gone. Every write that etcd
// has acknowledged is synced, so there is nothing to close.
type orphanReader struct{ io.Reader }

func (r orphanReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil {
		os.Exit(0)
	}
	return n, nil
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// awaitReady waits until the member has applied a write of its own. A new member may get that write inside a snapshot, and
// then repeats it only after 7 s. A site's log is short of copies meanwhile, so there a read through the leader counts too.
func (c *Control) awaitReady(g group) {
	defer close(c.ready)
	for {
		select {
		case <-c.server.ReadyNotify():
			return
		case <-time.After(hurry):
		}
		if g == siteGroup && c.canReadByLeader() {
			return
		}
	}
}

func (c *Control) canReadByLeader() bool {
	ctx, cancel := context.WithTimeout(context.Background(), hurry)
	defer cancel()
	_, err := c.server.Range(ctx, &pb.RangeRequest{Key: []byte("any key")})
	return err == nil
}

// serveClients waits until the member has caught up. It leaves out etcd's interceptors, which let learners only read.
// A member that is alone can write nothing, and waits only until it has applied its log.
func (c *Control) serveClients(alone bool) error {
	s := c.server
	intercept := endWithLeader(s)
	if alone {
		intercept = onlyLocalReads
		for applied := false; !applied; applied = s.AppliedIndex() >= s.CommittedIndex() {
			time.Sleep(hurry) // first, since it learns what is committed as it reads the log
		}
	} else {
		<-c.ready
	}
	listener, err := net.Listen("unix", clientSocket)
	if err != nil {
		return err
	}
	server := grpc.NewServer(grpc.MaxRecvMsgSize(2*maxRequest), grpc.UnaryInterceptor(intercept), grpc.StreamInterceptor(c.scrubAroundSnapshot))
	pb.RegisterKVServer(server, v3rpc.NewKVServer(s))
	pb.RegisterWatchServer(server, v3rpc.NewWatchServer(s))
	pb.RegisterMaintenanceServer(server, v3rpc.NewMaintenanceServer(s, nil))
	return server.Serve(listener)
}

// endWithLeader ends calls when a new leader is elected. A write that went to the
// old one is lost without notice, and would otherwise wait out its deadline.
func endWithLeader(s *etcdserver.EtcdServer) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		changed := s.LeaderChangedNotify()
		go func() {
			select {
			case <-changed:
				cancel()
			case <-ctx.Done():
			}
		}()
		return handle(ctx, request)
	}
}

// Control answers the parent. It and its messages are exported for net/rpc.
type Control struct {
	server  *etcdserver.EtcdServer
	started chan struct{}
	ready   chan struct{} // closed once the member has caught up
	origin  Origin
	group   group
	// failed ends the process.
	failed chan error

	scrubbing  sync.Mutex
	digestPath string
	// digests are those of the last scrub.
	digests atomic.Pointer[digests]
}

// A Report is what a child knows.
type Report struct {
	MemberList  MemberList
	Ready       bool
	Led, Leader bool
	// Revision is the latest that it has applied.
	Revision int64
	// Digests are given only by the call of that name.
	Digests digests
}

// Report waits until etcd has made or read its log.
func (c *Control) Report(_ struct{}, r *Report) error {
	<-c.started
	select {
	case <-c.ready:
		r.Ready = true
	default:
	}
	r.Led, r.Leader = c.server.Leader() != 0, c.server.Leader() == c.server.MemberID()
	r.Revision = c.server.KV().Rev()
	// Read first, so that the members are never older than the index.
	index := c.server.AppliedIndex()
	var members []Member
	for _, m := range c.server.Cluster().Members() {
		member, err := parseName(m.Name)
		if err != nil {
			return err
		}
		member.Learner = m.IsLearner
		members = append(members, member)
	}
	r.MemberList = newMemberList(c.origin, index, members)
	return nil
}

// Await is Report, but holds its answer back for up to reportEvery while it would say nothing new.
// Etcd announces only some of these changes, and looking for them here spares the parent a wake-up each time.
func (c *Control) Await(last Report, r *Report) error {
	for began := time.Now(); ; {
		time.Sleep(hurry)
		if err := c.Report(struct{}{}, r); err != nil || r.differs(last) || time.Since(began) >= reportEvery {
			return err
		}
	}
}

// Reach is Report, but first waits up to reportEvery for the member to apply a revision.
func (c *Control) Reach(revision int64, r *Report) error {
	<-c.started
	for began := time.Now(); c.server.KV().Rev() < revision && time.Since(began) < reportEvery; {
		time.Sleep(reachPoll)
	}
	err := c.Report(struct{}{}, r)
	// Its log has the write, but may not say yet that it is committed, and `restore --own-copy` reads only the database.
	c.server.Backend().ForceCommit()
	return err
}

// Digests gives those of the last scrub.
func (c *Control) Digests(_ struct{}, r *Report) error {
	<-c.started
	r.Digests = *c.digests.Load()
	return nil
}

// differs leaves out the revision and the member list's index, which every write raises.
func (r Report) differs(o Report) bool {
	return r.Ready != o.Ready || r.Led != o.Led || r.Leader != o.Leader || !slices.Equal(r.MemberList.Members, o.MemberList.Members)
}

// Change makes one change of membership.
func (c *Control) Change(step Step, r *Report) (err error) {
	<-c.started
	ctx, cancel := context.WithTimeout(context.Background(), changeTimeout)
	defer cancel()
	var id uint64
	for _, m := range c.server.Cluster().Members() {
		if m.Name == step.Member.name() {
			id = uint64(m.ID)
		}
	}
	isNoted := c.group == siteGroup && (step.Act == promote || step.Act == remove && !step.Member.Learner)
	if isNoted {
		if err := c.noteVoters(ctx, nil); err != nil {
			return err
		}
	}
	switch step.Act {
	case add:
		now := time.Now()
		_, err = c.server.AddMember(ctx, *membership.NewMemberAsLearner(step.Member.name(), step.Member.Seat.urls(), "", &now))
	case promote:
		_, err = c.server.PromoteMember(ctx, id)
	case handOver:
		err = c.server.MoveLeader(ctx, uint64(c.server.MemberID()), id)
	case remove:
		_, err = c.server.RemoveMember(ctx, id)
	}
	if err != nil {
		return err
	}
	committed := c.server.CommittedIndex()
	err = c.Report(struct{}{}, r)
	// Etcd answers just before it counts the change as applied.
	for r.MemberList.Index < committed && err == nil && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
		err = c.Report(struct{}{}, r)
	}
	if voters := r.MemberList.voters(); isNoted && err == nil && len(voters) == 2 && ctx.Err() == nil {
		_ = c.noteVoters(ctx, voters) // without it, only the ledger's record lets either go on alone
	}
	return err
}
