package mesh

// Braid goes on without a node that dies. One that is heard, but cannot do its duty, is worse: it keeps its tasks, its
// links and its vote. So such a node stands aside. To the others it is then dead, and they need no other way to deal with it.
// It answers only questions about its health, deletes nothing, and returns as a node that was paused does.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
)

const (
	healthService = "mesh.health"
	// healthLimit allows for a handshake and for the knocks that a question asks for.
	healthLimit = 2 * knockLimit
	// consulted is how many neighbours a node asks before it judges itself.
	consulted = 3
)

var errAside = errors.New("this node stands aside until it is well again")

// A Trouble is a kind of reason to stand aside.
type Trouble string

// A duty is a node's part in its cluster.
type duty struct {
	mu sync.Mutex
	// ctx ends when the node stands aside, and is replaced when it returns.
	ctx      context.Context
	end      context.CancelFunc
	troubles map[Trouble]string
	// ailing says that its disk is in trouble, whether or not it stands aside for that yet.
	ailing bool
	lacks  atomic.Pointer[func(context.Context, piece.Node) bool] // see WantsWhen
}

// onDuty gives a context that ends when the node stands aside, and has ended if it does now.
func (m *Mesh) onDuty() context.Context {
	m.duty.mu.Lock()
	defer m.duty.mu.Unlock()
	if m.duty.ctx == nil {
		m.duty.ctx, m.duty.end = context.WithCancel(m.ctx)
		m.duty.troubles = map[Trouble]string{}
	}
	return m.duty.ctx
}

// StandAside breaks all of the node's connections and refuses new ones, as if it had died, until each
// trouble has been given an empty reason. A reason ends the sentence "it stands aside, since".
func (m *Mesh) StandAside(trouble Trouble, why string) {
	m.onDuty()
	d := &m.duty
	d.mu.Lock()
	_, was := d.troubles[trouble]
	if why != "" {
		d.troubles[trouble] = why
		d.end()
	} else if delete(d.troubles, trouble); was && len(d.troubles) == 0 {
		d.ctx, d.end = context.WithCancel(m.ctx)
	}
	d.mu.Unlock()
	// The log comes last, since it may lie on the disk that hangs.
	if why != "" && !was {
		m.log.Error("this node stands aside until it is well again", "since", why)
	} else if why == "" && was {
		m.log.Info("this node's trouble is over", "trouble", trouble)
	}
}

// SetAiling says whether the node's disk is in trouble, for its neighbours' AllAil.
func (m *Mesh) SetAiling(ailing bool) {
	m.duty.mu.Lock()
	defer m.duty.mu.Unlock()
	m.duty.ailing = ailing
}

// AllAil reports whether no neighbour that answers has a sound disk. To stand aside would then darken the site.
func (m *Mesh) AllAil(ctx context.Context) bool {
	return !slices.ContainsFunc(m.consult(ctx, m.neighbours(), healthQuestion{}), func(h health) bool { return !h.Ailing })
}

// CanBeSpared reports whether the site is better off without this node than with a slow one. Most of the neighbours that
// answer must serve with sound disks, and its lead must want for nothing that the node may have.
func (m *Mesh) CanBeSpared(ctx context.Context) bool {
	answers := m.consult(ctx, m.neighbours(), healthQuestion{})
	well := slices.DeleteFunc(slices.Clone(answers), func(h health) bool { return h.Ailing || h.Aside != "" })
	if 2*len(well) <= len(answers) {
		return false
	}
	// Only a neighbour knows who leads, once this node stands aside.
	lead, err := m.askHealth(ctx, path{cmp.Or(well[0].Claim.Lead.Node, well[0].Claim.From)}, healthQuestion{Wants: true})
	return err == nil && !lead.Wants
}

// WantsWhen gives the test of whether the site, while this node leads it, would lack a file or a vote without some node.
func (m *Mesh) WantsWhen(lacks func(context.Context, piece.Node) bool) { m.duty.lacks.Store(&lacks) }

// wants reports whether a lead needs a node however slow that is. With any other node
// absent, that one may have a file's last copy, or be needed for a load's second.
func (m *Mesh) wants(ctx context.Context, node piece.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, knockLimit)
	defer cancel()
	lacks := m.duty.lacks.Load()
	return slices.ContainsFunc(m.Roster(), func(n Member) bool { return !n.Alive && n.Node != node }) || lacks != nil && (*lacks)(ctx, node)
}

// WhyAside asks a node of this site why it stands aside. It gives nothing if the node does not, or does not answer.
func (m *Mesh) WhyAside(ctx context.Context, node piece.Node) string {
	h, _ := m.askHealth(ctx, path{node}, healthQuestion{})
	return h.Aside
}

type healthQuestion struct {
	// KnockBack asks whether the caller's port can be reached, and Exits which other sites can.
	KnockBack, Exits bool
	// Wants asks a lead whether its site cannot do without the caller.
	Wants bool `cbor:",omitempty"`
	// Doubt says that the node's knock has failed, and that the fault may be its own.
	Doubt *doubt `cbor:",omitempty"`
	// Padding asks only to be sent back, and may come from any site.
	Padding []byte `cbor:",omitempty"`
	// Vouch asks whether the node can exchange padding with some third node.
	Vouch bool `cbor:",omitempty"`
}

type health struct {
	Claim   claim
	Aside   string
	Ailing  bool
	Knocked bool
	Exits   []piece.Site
	Wants   bool   `cbor:",omitempty"`
	Padding []byte `cbor:",omitempty"`
	Vouched bool   `cbor:",omitempty"`
}

func (m *Mesh) answerHealth(c *conn) {
	defer c.Close()
	ctx, cancel := context.WithTimeout(m.ctx, healthLimit)
	defer cancel()
	defer context.AfterFunc(ctx, c.socket.abort)()
	var q healthQuestion
	if readMessage(c, 2*paddingBytes, &q) != nil {
		return
	}
	if len(q.Padding) > 0 && writeMessage(c, health{Padding: q.Padding}) == nil {
		drain(c)
	}
	if len(q.Padding) > 0 || c.peer.Site() != m.Self().Site() {
		return
	}
	h := health{Claim: m.claim(), Vouched: q.Vouch && m.padsWithAnother(ctx, c.peer)}
	m.duty.mu.Lock()
	if h.Ailing = m.duty.ailing; len(m.duty.troubles) > 0 {
		h.Aside = m.duty.troubles[slices.Min(slices.Collect(maps.Keys(m.duty.troubles)))]
	}
	m.duty.mu.Unlock()
	if q.KnockBack {
		addr := m.view.address(c.peer)
		h.Knocked = addr == "" || m.knock(ctx, addr) // a node that has yet to hear of the caller cannot blame it
	}
	if q.Doubt != nil {
		select {
		case m.doubts <- doubt{from: c.peer, Vouched: q.Doubt.Vouched}:
		default: // it has one to look into already
		}
	}
	h.Wants = q.Wants && h.Claim.leads() && h.Aside == "" && m.wants(ctx, c.peer)
	if q.Exits {
		h.Exits = m.exits(ctx)
	}
	if writeMessage(c, h) == nil {
		drain(c)
	}
}

func (m *Mesh) askHealth(ctx context.Context, p path, q healthQuestion) (h health, err error) {
	ctx, cancel := context.WithTimeout(ctx, healthLimit)
	defer cancel()
	c, err := m.connect(ctx, p, healthService)
	if err != nil {
		return h, err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, c.socket.abort)()
	if err = writeMessage(c, q); err == nil {
		err = readMessage(c, healthFrameLimit, &h)
	}
	return h, err
}

// healthFrameLimit holds the names of a few thousand sites.
const healthFrameLimit = 256 << 10

// neighbours lists the site's other nodes that were last known to be alive. Each node
// begins after itself, so that all are asked equally often.
func (m *Mesh) neighbours() []Member {
	roster := m.Roster()
	self := slices.IndexFunc(roster, func(n Member) bool { return n.Node == m.Self() })
	return slices.DeleteFunc(slices.Concat(roster[self+1:], roster[:self]), func(n Member) bool { return !n.Alive })
}

// consult asks the first few nodes side by side, and gives the answers that came.
func (m *Mesh) consult(ctx context.Context, nodes []Member, q healthQuestion) (answers []health) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, n := range nodes[:min(consulted, len(nodes))] {
		asking.Go(func() {
			if h, err := m.askHealth(ctx, path{n.Node}, q); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, h)
			}
		})
	}
	asking.Wait()
	return answers
}

// awaitDuty gives the context of the node's duty once it has one, or an ended one once the mesh is closed.
func (m *Mesh) awaitDuty() context.Context {
	for m.onDuty().Err() != nil && ctxtime.Sleep(m.ctx, askAgain) {
	}
	return m.onDuty()
}
