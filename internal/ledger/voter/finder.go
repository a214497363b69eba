package voter

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"braid/internal/piece"
)

const (
	lookEvery   = time.Second
	homeTimeout = time.Second
)

var errNoVoter = errors.New("no member of the ledger is serving")

// A finder keeps a node connected to the best member: its own site's, unless
// that one is down or has no leader.
type finder struct {
	*Voter
	start sync.Once
	found chan struct{} // closed once there is a client
	doubt chan struct{}

	choice sync.Mutex
	node   piece.Node
	client *clientv3.Client
}

func newFinder(v *Voter) *finder {
	return &finder{Voter: v, found: make(chan struct{}), doubt: make(chan struct{}, 1)}
}

func (f *finder) Pick(ctx context.Context) (*clientv3.Client, error) {
	f.start.Do(func() { f.spawn(f.run) })
	select {
	case <-f.found:
	case <-f.ctx.Done():
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, errNoVoter
	}
	f.choice.Lock()
	defer f.choice.Unlock()
	return f.client, nil
}

func (f *finder) Doubt(*clientv3.Client) {
	select {
	case f.doubt <- struct{}{}:
	default:
	}
}

func (f *finder) run() {
	for f.ctx.Err() == nil {
		node := f.look()
		if node != "" && node != f.node {
			f.connect(node)
		}
		if sleep(f.ctx, 2*hurry); f.node == "" {
			continue
		}
		select {
		case <-f.ctx.Done():
		case <-f.doubt:
		case <-time.After(lookEvery):
		}
	}
	if f.client != nil {
		_ = f.client.Close() // it reports only its own cancellation
	}
}

func good(a answer) bool { return a.Phase == Serving && a.Led }

// using is the member that the node has chosen, if any. Asking makes it choose one.
func (f *finder) using() piece.Node {
	f.start.Do(func() { f.spawn(f.run) })
	f.choice.Lock()
	defer f.choice.Unlock()
	return f.node
}

// look asks as few nodes as it can, and stays with its choice among equals. Only
// the lead searches other sites, and the rest try what it has found: else each
// election would have every node shake hands with every site.
func (f *finder) look() piece.Node {
	roll, _ := f.known()
	var circles [4][]piece.Node // the nearest first
	for _, n := range append(roll.nodes(), f.informants()...) {
		i := 2*rank(n.Site() == f.mesh.Self().Site()) + rank(n == f.node)
		circles[i] = append(circles[i], n)
	}
	lead, _ := f.mesh.Lead(f.mesh.Self().Site())
	if lead != f.mesh.Self() {
		circles[3] = nil
	}
	var fallback piece.Node
	for i := range circles {
		nodes := circles[i]
		timeout := greetTimeout
		if i < 2 {
			timeout = homeTimeout
		}
		// The calls that lose the race run on, so that their connections are kept.
		ctx, cancel := context.WithTimeout(f.ctx, timeout)
		answers := f.greet(ctx, nodes, greeting{}, good)
		time.AfterFunc(timeout, cancel)
		if now, _ := f.known(); now.edition() > roll.edition() {
			return f.look()
		}
		if found := answers[lead].Uses; found != "" && lead != f.mesh.Self() {
			circles[3] = []piece.Node{found}
		}
		for _, node := range nodes {
			if good(answers[node]) {
				return node
			}
			if answers[node].Phase == Serving && fallback == "" {
				fallback = node
			}
		}
	}
	return fallback
}

// informants are nodes that are likely to know the roll.
func (v *Voter) informants() []piece.Node {
	nodes := v.tipped()
	for _, site := range v.mesh.Sites() {
		if lead, ok := v.mesh.Lead(site); ok {
			nodes = append(nodes, lead)
		}
	}
	return nodes
}

// connect changes member. Closing the old client ends its calls and watches,
// which are then tried again.
func (f *finder) connect(node piece.Node) {
	client, err := clientv3.New(clientv3.Config{
		Endpoints:          []string{"ledger:0"},
		Logger:             zap.NewNop(),
		MaxCallSendMsgSize: 2 * maxRequest,
		// A hidden repeat of a write would hide that its first outcome is unknown.
		MaxUnaryRetries: 1,
		DialOptions: []grpc.DialOption{
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return f.mesh.Dial(ctx, node, clientService) }),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: hurry, Multiplier: 2, MaxDelay: 5 * hurry},
				MinConnectTimeout: dialTimeout,
			}),
		},
	})
	if err != nil {
		f.config.Log.Error("ledger: make a client", "err", err)
		return
	}
	f.config.Log.Debug("ledger: using a member", "member", node)
	f.choice.Lock()
	old := f.client
	f.node, f.client = node, client
	f.choice.Unlock()
	if old == nil {
		close(f.found)
	} else {
		_ = old.Close() // it reports only its own cancellation
	}
}
