package voter

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"braid/internal/base/piece"
)

const (
	lookEvery   = time.Second
	idleEvery   = 5 * time.Second
	homeTimeout = time.Second
	// A node is urged for so long after the ledger last said so.
	urgedFor = 10 * time.Second
	// A site's member is replaced well within homeWithin, and starts within
	// startWithin. Waiting for it saves the links a handshake for every node.
	homeWithin  = 45 * time.Second
	startWithin = 4 * time.Second
)

var errNoVoter = errors.New("no member of the ledger is serving")

// A finder keeps a node connected to the best member: its own site's, unless
// that one is down, is slow or has no leader.
type finder struct {
	*Voter
	start sync.Once
	found chan struct{} // closed once there is a client
	wake  chan struct{}

	choice sync.Mutex
	urged  time.Time
	node   piece.Node
	client *clientv3.Client
	epoch  uint64 // the only one that the client connects to
}

func newFinder(v *Voter) *finder {
	return &finder{Voter: v, found: make(chan struct{}), wake: make(chan struct{}, 1)}
}

func (f *finder) Pick(ctx context.Context) (*clientv3.Client, error) {
	client, _, err := f.pick(ctx)
	return client, err
}

func (f *finder) pick(ctx context.Context) (_ *clientv3.Client, epoch uint64, _ error) {
	f.start.Do(func() { f.spawn(f.run) })
	select {
	case <-f.found:
	case <-f.ctx.Done():
		return nil, 0, net.ErrClosed
	case <-ctx.Done():
		return nil, 0, errNoVoter
	}
	f.choice.Lock()
	defer f.choice.Unlock()
	return f.client, f.epoch, nil
}

func (f *finder) Urge() {
	f.choice.Lock()
	defer f.choice.Unlock()
	if time.Since(f.urged) > urgedFor {
		select {
		case f.wake <- struct{}{}:
		default:
		}
	}
	f.urged = time.Now()
}

func (f *finder) isUrged() bool {
	f.choice.Lock()
	defer f.choice.Unlock()
	return time.Since(f.urged) <= urgedFor
}

func (f *finder) run() {
	for atHome := time.Now(); f.ctx.Err() == nil; {
		lead, _ := f.mesh.Lead(f.mesh.Self().Site())
		starting := f.node == "" && time.Since(atHome) < startWithin
		node, well := f.look(lead == f.mesh.Self() || f.isUrged() && !starting || time.Since(atHome) > homeWithin)
		if well && node.Site() == f.mesh.Self().Site() {
			atHome = time.Now()
		}
		memberList, _ := f.known()
		if node != "" && (node != f.node || memberList.Epoch != f.epoch) && (well || f.node == "" || f.isUrged()) {
			f.connect(node, memberList.Epoch)
		}
		rest := idleEvery
		switch {
		case f.node == "":
			rest = min(2*hurry+time.Since(atHome)/10, lookEvery)
		case f.isUrged():
			rest = lookEvery
		}
		select {
		case <-f.ctx.Done():
		case <-f.wake:
		case <-time.After(rest):
		}
	}
	if f.client != nil {
		_ = f.client.Close() // it reports only its own cancellation
	}
}

func good(a answer) bool { return a.Phase == Serving && a.Led && !a.Slow }

// using is the member that the node has chosen, if any. Asking makes it choose one.
func (f *finder) using() piece.Node {
	f.start.Do(func() { f.spawn(f.run) })
	f.choice.Lock()
	defer f.choice.Unlock()
	return f.node
}

// The circles of nodes to ask, the nearest first.
const (
	chosenAtHome = iota
	restAtHome
	chosenAbroad
	restAbroad
	circleCount
)

func (f *finder) circleOf(node piece.Node) int {
	switch atHome := node.Site() == f.mesh.Self().Site(); {
	case atHome && node == f.node:
		return chosenAtHome
	case atHome:
		return restAtHome
	case node == f.node:
		return chosenAbroad
	}
	return restAbroad
}

// look asks as few nodes as it can, and stays with its choice among equals. If no
// member has a leader, it settles for one that can still be read. Only the lead
// searches other sites, and the rest try what it has found: else each election
// would have every node shake hands with every site.
func (f *finder) look(abroad bool) (node piece.Node, well bool) {
	memberList, _ := f.known()
	lead, _ := f.mesh.Lead(f.mesh.Self().Site())
	var alone piece.Node
	var circles [circleCount][]piece.Node
	for _, n := range append(memberList.nodes(), f.informants()...) {
		if i := f.circleOf(n); i < restAbroad || lead == f.mesh.Self() {
			circles[i] = append(circles[i], n)
		}
	}
	for i := 0; i < chosenAbroad || abroad && i < circleCount; i++ {
		timeout := homeTimeout
		if i >= chosenAbroad {
			timeout = greetTimeout
		}
		// The calls that lose the race run on, so that their connections are kept.
		ctx, cancel := context.WithTimeout(f.ctx, timeout)
		answers := f.greet(ctx, circles[i], greeting{}, good)
		time.AfterFunc(timeout, cancel)
		if now, _ := f.known(); now.edition() > memberList.edition() {
			return f.look(abroad)
		}
		if found := answers[lead].Uses; found != "" && lead != f.mesh.Self() {
			circles[restAbroad] = []piece.Node{found}
		}
		for _, n := range circles[i] {
			if good(answers[n]) {
				return n, true
			}
			if answers[n].Phase == Serving && node == "" {
				node = n
			}
			if answers[n].Alone && alone == "" {
				alone = n
			}
		}
	}
	return cmp.Or(node, alone), false
}

// informants are nodes that are likely to know the member list.
func (v *Voter) informants() []piece.Node {
	nodes := v.tipped()
	for _, site := range v.mesh.Sites() {
		if lead, ok := v.mesh.Lead(site); ok && v.config.group.admits(v.mesh, lead) {
			nodes = append(nodes, lead)
		}
	}
	return nodes
}

func (f *finder) dial(ctx context.Context, node piece.Node, epoch uint64) (net.Conn, error) {
	service := farClientService
	if node.Site() == f.mesh.Self().Site() {
		service = clientService
	}
	conn, err := f.mesh.Dial(ctx, node, f.config.group.name(service))
	if err != nil {
		return nil, err
	}
	if err := f.checkLedgerAt(ctx, node, epoch); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	if service == farClientService {
		return squeeze(conn), nil
	}
	return conn, nil
}

func (f *finder) newClient(node piece.Node, epoch uint64) (*clientv3.Client, error) {
	client, err := clientv3.New(clientv3.Config{
		Endpoints:          []string{"ledger:0"},
		Logger:             zap.NewNop(),
		MaxCallSendMsgSize: 2 * maxRequest,
		// A hidden repeat of a write would hide that its first outcome is unknown.
		MaxUnaryRetries: 1,
		DialOptions: []grpc.DialOption{
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return f.dial(ctx, node, epoch) }),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: hurry, Multiplier: 2, MaxDelay: 5 * hurry},
				MinConnectTimeout: dialTimeout,
			}),
		},
	})
	if err == nil {
		// Etcd's own would dial afresh for each question about the member's size.
		client.Maintenance = clientv3.NewMaintenanceFromMaintenanceClient(pb.NewMaintenanceClient(client.ActiveConnection()), client)
	}
	return client, err
}

// connect changes member. Closing the old client ends its calls and watches,
// which are then tried again.
func (f *finder) connect(node piece.Node, epoch uint64) {
	client, err := f.newClient(node, epoch)
	if err != nil {
		f.config.Log.Error("ledger: make a client", "err", err)
		return
	}
	f.config.Log.Debug("ledger: using a member", "member", node)
	f.choice.Lock()
	old := f.client
	f.node, f.client, f.epoch = node, client, epoch
	f.choice.Unlock()
	if old == nil {
		close(f.found)
	} else {
		_ = old.Close() // it reports only its own cancellation
	}
}
