package voter

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

const (
	greetMethod = "ledger.greet"
	joinMethod  = "ledger.join"
	liveMethod  = "ledger.live"
)

// Config says where a node keeps its part of the ledger.
type Config struct {
	Dir string
	// MemoDir is a folder that is not restored together with Dir, such as that of
	// the node's identity. If it is empty, only other voters can tell an old disk.
	MemoDir string
	Log     *slog.Logger
	// Files is for the ledger's handle.
	Files tabledb.Files
	// Heartbeat is for tests. An election takes ten to twenty.
	Heartbeat time.Duration
	// memoryHalvings is for tests too. It lowers the first limit on a member's memory.
	memoryHalvings int
	group          group
}

// A Voter is one node's part in the ledger, whether or not it holds a seat.
type Voter struct {
	config Config
	mesh   *mesh.Mesh
	ledger *ledger.Ledger
	finder *finder
	grace  grace
	ctx    context.Context
	cancel func()
	tasks  sync.WaitGroup
	// learned tells the tenure of a newer member list.
	learned chan struct{}
	failed  chan error
	// leading offers the member list at each of the steward's rounds, while this node's member leads.
	leading chan MemberList

	seating    sync.Mutex // held while one tenure gives way to the next
	raisingEra sync.Mutex

	mu         sync.Mutex
	memberList MemberList
	tip        greeting // from a member that knows a newer member list
	tenure     *tenure
	used       Origin // of the ledger that this process last connected to
}

// Start takes up the node's seat, if it has one. It does not wait for the ledger.
func Start(m *mesh.Mesh, config Config) (*Voter, error) {
	v, seat, err := open(m, config)
	if err != nil {
		return nil, err
	}
	v.remember(v.memberList.Origin)
	v.ledger = ledger.New(v.finder, m.Identity(), config.Files, func() int { return len(m.Sites()) })
	if seat != 0 {
		v.sit(seat, false)
	}
	v.spawn(func() {
		v.grace.keep(v.ctx, func() Origin { memberList, _ := v.known(); return memberList.Origin }, v.config.Log)
	})
	v.serve()
	mesh.Serve(m, liveMethod, v.someLive)
	return v, nil
}

// open reads the node's seat, and starts nothing.
func open(m *mesh.Mesh, config Config) (_ *Voter, _ MemberID, err error) {
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return nil, 0, err
	}
	if config.Log == nil {
		config.Log = slog.Default()
	}
	if config.Heartbeat == 0 {
		config.Heartbeat = heartbeat
	}
	seat, memberList, err := readSeat(config.Dir, m.Self())
	if err == nil && memberList.RestoredAt == m.Self() && config.group == ledgerGroup {
		err = adoptRestore(config, memberList.Origin)
	}
	if errors.Is(err, errSeatDamaged) {
		config.Log.Warn("ledger: giving up this node's seat", "err", err)
	} else if err != nil {
		return nil, 0, err
	}
	v := &Voter{config: config, mesh: m, memberList: memberList, grace: grace{memoDir: config.MemoDir}}
	v.learned, v.failed, v.leading = make(chan struct{}, 1), make(chan error, 1), make(chan MemberList)
	v.ctx, v.cancel = context.WithCancel(context.Background())
	v.finder = newFinder(v)
	m.AddSitesOf(memberList.nodesEver())
	v.tellKeeper()
	return v, seat, nil
}

// serve comes after the node has taken up its seat, or it would say that it has none.
func (v *Voter) serve() {
	v.spawn(v.expireLastCopy)
	offer(v.mesh, v.config.group, greetMethod, v.answer)
	offer(v.mesh, v.config.group, joinMethod, v.join)
	offer(v.mesh, v.config.group, reachMethod, v.reach)
	offer(v.mesh, v.config.group, digestsMethod, v.giveDigests)
}

// Ledger is this node's handle. It connects when first used.
func (v *Voter) Ledger() *ledger.Ledger { return v.ledger }

// Close ends the node's member, if it has one. The seat stays on disk.
func (v *Voter) Close() {
	v.mu.Lock()
	v.cancel()
	v.mu.Unlock()
	v.seating.Lock()
	defer v.seating.Unlock()
	v.tasks.Wait()
}

// spawn runs a task that Close waits for.
func (v *Voter) spawn(task func()) (started bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.ctx.Err() == nil {
		v.tasks.Go(task)
	}
	return v.ctx.Err() == nil
}

func (v *Voter) known() (MemberList, *tenure) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.memberList, v.tenure
}

func (v *Voter) learn(memberList MemberList) {
	if v.checkRival(memberList) != nil {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if memberList.edition() > v.memberList.edition() {
		// A node that was down when a site joined must not take its own for the only one.
		v.mesh.AddSitesOf(memberList.nodesEver())
		v.memberList = memberList
		v.tellKeeper()
		select {
		case v.learned <- struct{}{}:
		default:
		}
	}
}

// tellKeeper lets the mesh know who has the site's log. The caller has the lock.
func (v *Voter) tellKeeper() {
	if v.config.group == siteGroup {
		keeper := mesh.LogKeeper{Edition: v.memberList.edition()}
		if voters := v.memberList.voters(); len(voters) == 1 {
			keeper.Node = voters[0].Node
		}
		v.mesh.LogKeeper.Store(&keeper)
	}
}

// A Phase is how far a node is from serving the ledger.
type Phase int

// The zero Phase is that of a node that did not answer.
const (
	Silent   Phase = iota
	Vacant         // it does not hold the seat
	Unfit          // its disk is old, or etcd keeps failing on it
	Checking       // it is asking others whether its disk is old
	Learning       // it runs, and has not caught up
	Serving
)

func (p Phase) String() string {
	return [...]string{"not answering", "without its data", "unfit", "checking its disk", "catching up", "serving"}[p]
}

// A greeting asks how a node is. From a member, it also gives its mark.
type greeting struct {
	Seat    MemberID `cbor:",omitempty"`
	Mark    uint64   `cbor:",omitempty"`
	Edition uint64   `cbor:",omitempty"` // of the caller's member list
	from    piece.Node
}

type answer struct {
	Seat       MemberID    `cbor:",omitempty"`
	Phase      Phase       `cbor:",omitempty"`
	Led        bool        `cbor:",omitempty"` // it has had a leader lately
	Mark       uint64      `cbor:",omitempty"` // the highest that it has heard from the caller
	MemberList *MemberList `cbor:",omitempty"` // if newer than the caller's, or of another restore
	// Copied is the most bytes of any one snapshot that it has received, while it catches up.
	Copied int64 `cbor:",omitempty"`
	// Alone says that it is still Checking, but serves reads that may be behind.
	Alone bool `cbor:",omitempty"`
	// Unread says that it has yet to read its marks, so that Mark vouches for nothing.
	Unread bool `cbor:",omitempty"`
	// Lost says that it is Unfit for good.
	Lost bool `cbor:",omitempty"`
	// Slow says that its disk is, so that clients are better served by any other member.
	Slow bool `cbor:",omitempty"`
	// Uses is the member that a lead has chosen, for the nodes of its site.
	Uses piece.Node `cbor:",omitempty"`
}

// phaseOf is the phase of a seat, by the answer of its node.
func (a answer) phaseOf(seat MemberID) Phase {
	if a.Phase < Silent || a.Phase > Serving || a.Phase != Silent && a.Seat != seat {
		return Vacant
	}
	return a.Phase
}

func (v *Voter) answer(ctx context.Context, g *greeting) (*answer, error) {
	g.from = mesh.Caller(ctx)
	v.mu.Lock()
	memberList, tenure := v.memberList, v.tenure
	if g.Edition > memberList.edition() && g.Edition >= v.tip.Edition {
		v.tip = *g
	}
	v.mu.Unlock()
	a := answer{Phase: Vacant}
	if tenure != nil {
		a = tenure.hear(*g, memberList)
	}
	if memberList.edition() > g.Edition || memberList.Era != 0 && memberList.Era != g.Edition>>indexBits {
		a.MemberList = &memberList
	}
	if lead, _ := v.mesh.Lead(g.from.Site()); lead == v.mesh.Self() {
		a.Uses = v.finder.using()
	}
	return &a, nil
}

// tipped names a node that knows a newer member list, if one has called.
func (v *Voter) tipped() []piece.Node {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.tip.Edition > v.memberList.edition() {
		return []piece.Node{v.tip.from}
	}
	return nil
}

// greet calls the nodes at once, and gathers answers until enough says to stop.
func (v *Voter) greet(ctx context.Context, nodes []piece.Node, g greeting, enough func(answer) bool) map[piece.Node]answer {
	type result struct {
		node piece.Node
		answer
	}
	memberList, _ := v.known()
	g.Edition = memberList.edition()
	answers, results := map[piece.Node]answer{}, make(chan result, len(nodes))
	for _, node := range nodes {
		if _, twice := answers[node]; twice {
			continue
		}
		answers[node] = answer{}
		go func() {
			a, err := mesh.Call[greeting, answer](ctx, v.mesh, node, v.config.group.name(greetMethod), &g)
			if err != nil {
				a = &answer{}
			}
			results <- result{node, *a}
		}()
	}
	for range len(answers) {
		r := <-results
		if answers[r.node] = r.answer; r.MemberList != nil {
			v.learn(*r.MemberList)
		}
		if enough != nil && enough(r.answer) {
			break
		}
	}
	return answers
}

func (r MemberList) nodes() (nodes []piece.Node) {
	for _, m := range r.Members {
		nodes = append(nodes, m.Node)
	}
	return nodes
}

// nodesEver also has the members from before a restore.
func (r MemberList) nodesEver() []piece.Node {
	nodes := r.nodes()
	for node := range strings.FieldsSeq(r.Former) {
		nodes = append(nodes, piece.Node(node))
	}
	return nodes
}

// A Standing is one member's health.
type Standing struct {
	Member
	Phase Phase
}

// Standings asks every member how it is. A drained node may be stopped once it
// is not among them.
func (v *Voter) Standings(ctx context.Context) []Standing {
	ctx, cancel := context.WithTimeout(ctx, 2*greetTimeout)
	defer cancel()
	asked, _ := v.known()
	answers := v.greet(ctx, append(asked.nodes(), v.informants()...), greeting{}, nil)
	memberList, _ := v.known()
	if !slices.Equal(memberList.Members, asked.Members) {
		answers = v.greet(ctx, memberList.nodes(), greeting{}, nil)
	}
	standings := make([]Standing, len(memberList.Members))
	for i, m := range memberList.Members {
		standings[i] = Standing{m, answers[m.Node].phaseOf(m.Seat)}
	}
	return standings
}

// NeedsVoteOf reports whether a node has a vote, and the other voters that serve are no majority.
func (v *Voter) NeedsVoteOf(ctx context.Context, node piece.Node) bool {
	voters := slices.DeleteFunc(v.Standings(ctx), func(s Standing) bool { return s.Learner })
	if !slices.ContainsFunc(voters, func(s Standing) bool { return s.Node == node }) {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(voters), func(s Standing) bool { return s.Node == node || s.Phase != Serving })
	return len(others) <= len(voters)/2
}

// An invitation is sent once, just after its seat was added to the member list.
type invitation struct {
	Seat       MemberID
	MemberList MemberList
}

func (v *Voter) invite(ctx context.Context, m Member, memberList MemberList) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	_, err := mesh.Call[invitation, struct{}](ctx, v.mesh, m.Node, v.config.group.name(joinMethod), &invitation{m.Seat, memberList})
	return err
}

func (v *Voter) join(_ context.Context, in *invitation) (*struct{}, error) {
	v.seating.Lock()
	defer v.seating.Unlock()
	if err := v.checkRival(in.MemberList); err != nil {
		return nil, err
	}
	memberList, old := v.known()
	if v.ctx.Err() != nil || !in.MemberList.has(in.Seat) || memberList.edition() > in.MemberList.edition() && !memberList.has(in.Seat) {
		return nil, fmt.Errorf("the invitation to seat %v is out of date", in.Seat)
	}
	if old != nil {
		if old.seat == in.Seat || old.fit() && in.MemberList.has(old.seat) {
			return nil, fmt.Errorf("%s holds seat %v already", v.mesh.Self(), old.seat)
		}
		old.end()
	}
	if err := v.keepOverruled(in.MemberList.Era); err != nil { // the invitation may be the first that it hears of a restore
		return nil, err
	}
	if err := v.giveUpSeat(); err != nil {
		return nil, err
	}
	earlier, err := readMemo(v.config.MemoDir)
	if err != nil { // what the record lacks can only make the new seat's disk seem older
		v.config.Log.Warn("ledger: this node may lose its new seat when it restarts", "err", err)
	}
	if err := writeNewSeat(v.config.Dir, in.Seat, in.MemberList, earlier); err != nil {
		return nil, err
	}
	if in.MemberList.Index == 0 { // a founder of a site's log has nothing to catch up with
		if err := removeForGood(filepath.Join(v.config.Dir, learningFile)); err != nil {
			return nil, err
		}
	}
	v.learn(in.MemberList)
	v.sit(in.Seat, true)
	return &struct{}{}, nil
}
