package lead

import (
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
	"braid/internal/decide/replica"
)

// Config says who leads.
type Config struct {
	Site piece.Site
	// Copies says on how many nodes an owner's synced files belong.
	Copies func(piece.Owner) int
	// Scheduler is schedule.New(), or any other.
	Scheduler Scheduler
	// Stalls is explain.Stalls: it names the jobs whose drivers should hear that they get nowhere.
	Stalls func(View) map[*Job]order.Stall
}

// Decisions are for the caller to carry out.
type Decisions struct {
	Directives []Directive
	Reports    []Report
	// Resolve lists feeds whose splits the caller must look up, for Resolved.
	Resolve []Resolve
	// Found is what has been learned of the files at rest. The caller must ask the ledger about the unjudged owners.
	Found replica.Findings
	// Refusals says which of the scheduler's proposals were refused, and why. Each is a bug in it, and costs only time.
	Refusals []string
	// Idle says that there is no job, task, lookup or repair. The caller may then leave IdleTick in place of Tick before
	// the next decision, but must decide once before it tells the lead anything, since news is dated by the last decision.
	Idle bool
}

// A Report goes to the driver at a site.
type Report struct {
	To piece.Site
	order.Report
}

// Resolve asks for this site's splits of each scan of a feed.
type Resolve struct {
	Attempt piece.Owner
	Feed    *order.Feed
	// Whoever answers sets one of these: the parts of each of the feed's slices, or the slices that cannot be looked up.
	Parts  [][]piece.Part
	Unread []piece.Owner
	// Masks has those of the Parts that are segments of a SQL table, by their places. It may end early.
	Masks [][]*piece.Mask
}

// A Lead holds one site's state.
type Lead struct {
	Config
	// Replicas looks after the files at rest. The lead tells it of nodes and files; the caller, of racks and policy.
	Replicas *replica.Manager
	// HoldsSlices says that slices take some of the disks. The caller evicts them when a job lacks space.
	HoldsSlices bool

	now time.Duration
	out Decisions
	// busyWith is the job that Decide is planning, and so the one to blame for a panic.
	busyWith *Job

	nodes    []*Node // connected, by name
	roster   []piece.Node
	draining []piece.Node
	links    links

	catalog  catalog
	lookups  lookups
	repairs  repairs
	shelf    shelf
	recovery recovery

	attempts  []*Job // by rank, as of the last decision
	byOwner   map[piece.Owner]*Job
	runs      map[uint64]*TaskRun
	lastRun   uint64
	computing []*TaskRun // by id
}

// New returns a lead that knows of no node and no job.
func New(c Config) *Lead {
	l := &Lead{
		Config:   c,
		byOwner:  map[piece.Owner]*Job{},
		catalog:  newCatalog(),
		runs:     map[uint64]*TaskRun{},
		repairs:  repairs{due: map[holdKey]time.Duration{}, running: map[holdKey]bool{}},
		recovery: recovery{memos: map[piece.Owner]*SavedMemo{}, found: map[piece.Owner]time.Duration{}},
		links:    links{carriers: map[piece.Site][]carrier{}, measured: map[piece.Site]order.Link{}},
	}
	l.Replicas, l.lookups = replica.New(replicaSite{l}), lookups{lead: l, uses: map[piece.Owner]*use{}, reads: map[piece.Owner][]piece.Owner{}}
	return l
}

// Decide returns what to do now. Time is counted from any fixed moment.
func (l *Lead) Decide(now time.Duration) Decisions {
	elapsed := now - l.now
	l.now = now
	l.lookups.advance()
	l.enforceLimits(elapsed)
	slices.SortStableFunc(l.attempts, func(a, b *Job) int { return a.rank.Compare(b.rank) })
	l.Scheduler.Admit(l.View(), Proposals{l}, elapsed)
	for _, a := range l.attempts {
		if a.isDue(now) && !l.regroups(a) {
			l.busyWith = a
			l.plan(a)
			l.report(a)
			l.busyWith = nil
		}
		l.saveMemo(a)
	}
	l.Scheduler.Dispatch(l.View(), Proposals{l}, elapsed)
	l.repair()
	l.discardUnclaimed()
	l.out.Found = l.Replicas.Decide(now)
	l.lookups.send()

	for _, n := range l.nodes {
		if d := n.directive; !d.empty() {
			d.Node, n.directive = n.name, Directive{}
			l.out.Directives = append(l.out.Directives, d)
		}
	}
	l.out.Idle = len(l.attempts)+len(l.runs)+len(l.lookups.waiting) == 0 && l.Replicas.Idle()
	out := l.out
	l.out = Decisions{}
	return out
}

// BusyWith names the attempt, if any, that a lead was planning when it panicked, and its driver's epoch.
func BusyWith(l *Lead) (attempt piece.Owner, epoch int64) {
	if l.busyWith == nil {
		return "", 0
	}
	return l.busyWith.owner, l.busyWith.epoch
}
