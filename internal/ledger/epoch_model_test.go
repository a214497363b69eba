package ledger_test

// This file plays random histories of two sites' logs and the ledger: loads, publications, trims, drops, dark sites, restores,
// and logs that are lost or put back from snapshots. After every step, each file that a site has confirmed is in the table,
// in that site's tail, dropped on purpose, or owed. None is there twice, and a site owes nothing unless a fault has cost it a file.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
)

// A modelSite has one node. The members that a step replaces stay up until the test ends.
type modelSite struct {
	*ledger.Ledger
	name     piece.Site
	identity *pki.Identity
	log      *clientv3.Client
	epoch    sitelog.Epoch
	// copied is the site's copy of the ledger while it is dark.
	copied    *clientv3.Client
	snapshots []logSnapshot
	stop      func()

	// confirmed has the files that the site must account for, by their numbers.
	confirmed map[int]bool
	// inDoubt says that the site cannot name the files that it may have lost.
	inDoubt bool
}

type logSnapshot struct {
	putBack func(uint64) *clientv3.Client
	epoch   sitelog.Epoch
}

type logModel struct {
	t       *testing.T
	ctx     context.Context
	random  *rand.Rand
	disks   ledgertest.Disks
	ledger  *clientv3.Client
	era     uint64
	epochs  uint64
	backups []func() *clientv3.Client
	sites   []*modelSite
	files   int
	story   []string
}

func newLogModel(t *testing.T, seed uint64) *logModel {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	m := &logModel{t: t, ctx: ctx, random: rand.New(rand.NewPCG(seed, 0)), ledger: ledgertest.Client(t)}
	authority := ok(pki.NewAuthority())
	for _, name := range []piece.Site{"a", "b"} {
		s := &modelSite{name: name, log: ledgertest.Client(t), confirmed: map[int]bool{}, stop: func() {}}
		s.identity, m.sites = ok(authority.Issue(piece.Node(name+"/0"))), append(m.sites, s)
		m.connect(s) // a founder has had no seat before
		m.prepare(s)
	}
	return m
}

func (m *logModel) fail(format string, args ...any) {
	m.t.Helper()
	m.t.Fatalf("%s, after %q", fmt.Sprintf(format, args...), m.story)
}

func (m *logModel) must(err error) {
	m.t.Helper()
	if err != nil {
		m.fail("%v", err)
	}
}

// start does what a node with a seat does before it uses its log.
func (m *logModel) start(s *modelSite) {
	m.connect(s)
	m.must(sitelog.BeginTimeline(m.ctx, s.Log.Log.Store))
	m.prepare(s)
}

func (m *logModel) connect(s *modelSite) {
	s.stop()
	member := s.copied
	if member == nil {
		member, s.epoch.LedgerEra = m.ledger, m.era
	}
	s.Ledger = ledgertest.OpenApart(member, s.log, s.identity, m.disks.At(s.name), len(m.sites))
	s.Log.InReach = func() bool { return s.copied == nil }
	s.InReach = func(other piece.Site) bool {
		return !slices.ContainsFunc(m.sites, func(o *modelSite) bool { return o.name == other && o.copied != nil })
	}
}

func (m *logModel) prepare(s *modelSite) {
	none := func(context.Context) ([]tabledb.Notice, error) { return nil, nil }
	err := sitelog.Preparation{Log: s.Log, Epoch: s.epoch, KeptNotices: none}.Run(m.ctx)
	if errors.Is(err, sitelog.ErrRolledBack) && s.inDoubt {
		m.renew(s)
	} else {
		m.must(err)
	}
}

// renew begins a new epoch from the log as it is. That needs the ledger.
func (m *logModel) renew(s *modelSite) {
	m.epochs++
	revision := uint64(ok(s.log.Get(m.ctx, "any key")).Header.Revision)
	s.log = ledgertest.Snapshot(m.t, s.log)(m.epochs<<piece.EpochBits - revision)
	s.epoch.Number, s.copied = m.epochs, nil
	m.connect(s)
	m.prepare(s)
}

// Each file has its own partition, so a debt's partitions name its files.
func modelFile(n int) tabledb.Source {
	return at(uint64(n), fmt.Sprint("n=", n), fmt.Sprint("file ", n))
}

// load offers one file. A dark site can confirm only a plain load.
func (m *logModel) load(s *modelSite, n int) {
	if s.copied != nil && !ok(s.Log.Read(m.ctx, idOfT())).Gate.Granted {
		return
	}
	if begun := m.begin(s, n); begun.ID != "" {
		m.must(m.commit(s, begun))
	}
	s.confirmed[n] = true
}

func (m *logModel) begin(s *modelSite, n int) tabledb.Loading {
	begun, err := s.Log.BeginLoad(m.ctx, "t", s.identity.Node(), tabledb.Offer{Sources: []tabledb.Source{modelFile(n)}})
	m.must(err)
	return begun
}

func (m *logModel) commit(s *modelSite, begun tabledb.Loading) error {
	split := piece.Split{File: piece.File{Hash: hash(string(begun.ID)), Size: 1}, Rows: 1, Partition: begun.Sources[0].Partition}
	return errOf(s.Log.CommitLoad(m.ctx, begun, numbers, []piece.Split{split}))
}

func (m *logModel) loadNew(s *modelSite) {
	m.files++
	m.load(s, m.files)
}

func (m *logModel) anyFile(s *modelSite) (n int, found bool) {
	if len(s.confirmed) == 0 {
		return 0, false
	}
	return slices.Sorted(maps.Keys(s.confirmed))[m.random.IntN(len(s.confirmed))], true
}

func (m *logModel) repeat(s *modelSite) {
	if n, found := m.anyFile(s); found {
		m.load(s, n)
	}
}

func (m *logModel) publish(s *modelSite) {
	if s.copied == nil {
		m.must(s.Log.Publisher.Flush(m.ctx, idOfT()))
	}
}

func (m *logModel) trim(s *modelSite) {
	if m.publish(s); s.copied == nil {
		m.must(s.Log.Publishing.Trim(m.ctx, idOfT(), ok(s.Log.Publishing.Read(m.ctx, idOfT())).Grant))
		m.must(s.Log.Tidy(m.ctx, idOfT(), time.Time{}))
	}
}

// drop takes out one of a site's published files, and so ends the site's duty to account for it.
func (m *logModel) drop(s *modelSite) {
	n, found := m.anyFile(s)
	if m.publish(s); !found || s.copied != nil || m.counts(s)[modelFile(n).Partition] == 0 {
		return
	}
	ctx, cancel := context.WithCancel(m.ctx)
	answered := make(chan struct{}, len(m.sites))
	reachable := tabledb.Except(m.sites, func(o *modelSite) bool { return o.copied != nil })
	for _, each := range reachable {
		go func() {
			ledgertest.Loader{Ledger: each.Ledger}.AnswerBarriers(ctx)
			answered <- struct{}{}
		}()
	}
	_, err := s.DropAsOf(m.ctx, "t", tabledb.Selection{Partition: modelFile(n).Partition}, 0)
	cancel()
	for _, each := range reachable {
		<-answered
		defer m.publish(each) // which opens its gate
	}
	m.must(err)
	delete(s.confirmed, n)
}

func (m *logModel) cutOrMend(s *modelSite) {
	if s.copied == nil {
		s.copied = ledgertest.Snapshot(m.t, m.ledger)(0)
	} else {
		s.copied = nil
	}
	m.connect(s)
	m.prepare(s)
}

func (m *logModel) backUp(*modelSite) {
	m.backups = append(m.backups, ledgertest.Backup(m.t, m.ledger))
}

// restore first keeps the ledger that it replaces, so a later one may go back to that. A load may be running meanwhile.
func (m *logModel) restore(s *modelSite) {
	var begun tabledb.Loading
	if s.copied == nil && m.random.IntN(3) == 0 {
		m.files++
		begun = m.begin(s, m.files)
	}
	m.backUp(s)
	m.ledger, m.era = m.backups[m.random.IntN(len(m.backups))](), m.era+1
	for _, each := range m.sites {
		m.start(each)
	}
	if begun.ID != "" {
		if err := m.commit(s, begun); !errors.Is(err, core.ErrChanged) {
			m.fail("a load that ran through a restore gave %v", err)
		}
		m.must(s.Log.AbandonLoad(m.ctx, begun.ID))
	}
}

func (m *logModel) snapshot(s *modelSite) {
	s.snapshots = append(s.snapshots, logSnapshot{ledgertest.Snapshot(m.t, s.log), s.epoch})
}

// rollBack puts a log back with all the files by which its node could tell. The site then loads enough to pass its old position.
// Nothing anywhere has a trace of the loads that it had not published, so those are published first.
func (m *logModel) rollBack(s *modelSite) {
	usable := tabledb.Except(s.snapshots, func(old logSnapshot) bool { return old.epoch != s.epoch })
	if s.copied != nil || len(usable) == 0 {
		return
	}
	stale := ledgertest.Snapshot(m.t, m.ledger)
	m.snapshot(s)
	m.loadNew(s)
	m.loadNew(s)
	m.publish(s)
	s.log, s.inDoubt = s.snapshots[len(s.snapshots)-1].putBack(0), true
	if m.random.IntN(2) == 0 {
		s.log = usable[m.random.IntN(len(usable))].putBack(0)
	} else {
		s.copied = stale(0)
	}
	m.start(s)
	for range 4 {
		m.loadNew(s)
	}
	if s.copied != nil {
		m.cutOrMend(s)
	}
}

func (m *logModel) loseLog(s *modelSite) {
	if s.copied == nil && ok(s.Log.Publishing.Read(m.ctx, idOfT())).Grant.MayHaveTail() {
		s.log, s.inDoubt = ledgertest.Client(m.t), true
		m.renew(s)
	}
}

// repay is the operator's remedy. Only a site that cannot name its files needs `braid forgo`.
func (m *logModel) repay(s *modelSite) {
	if s.copied != nil {
		return
	}
	for _, n := range slices.Sorted(maps.Keys(s.confirmed)) {
		m.load(s, n)
	}
	counts := m.counts(s)
	for _, name := range ok(s.Log.Read(m.ctx, idOfT())).Owed.Partitions {
		if counts[name] > 0 && !s.inDoubt {
			m.fail("site %s still owes %s, which it has loaded again", s.name, name)
		}
	}
	if err := s.Log.Forgo(m.ctx, "t", tabledb.Waiver{}); !errors.Is(err, core.ErrNotFound) {
		m.must(err)
	}
}

// counts gives how often a job would read each partition at a site: in the table, and in the tail after the grant's position.
func (m *logModel) counts(s *modelSite) map[string]int {
	standing, err := s.Log.Publishing.Read(m.ctx, idOfT())
	m.must(err)
	counts := map[string]int{}
	for _, load := range slices.Concat(standing.Table.Latest().Loads, standing.Unpublished()) {
		for _, p := range load.Partitions {
			counts[p.Name] += int(p.Rows)
		}
	}
	return counts
}

// check passes over a dark site, for which jobs wait.
func (m *logModel) check(s *modelSite) {
	if s.copied != nil {
		return
	}
	counts, owed := m.counts(s), ok(s.Log.Read(m.ctx, idOfT())).Owed.Partitions
	for n := range s.confirmed {
		name := modelFile(n).Partition
		if counts[name] > 1 || counts[name] == 0 && !slices.Contains(owed, name) && !slices.Contains(owed, "") {
			m.fail("the table has %s of site %s %d times, and the site owes %q", name, s.name, counts[name], owed)
		}
	}
	if m.era == 0 && !s.inDoubt && len(owed) > 0 {
		m.fail("site %s owes %q, though it has lost nothing", s.name, owed)
	}
}

func TestEveryConfirmedLoadIsPublishedInATailDroppedOrOwed(t *testing.T) {
	type step struct {
		name   string
		weight int
		play   func(*logModel, *modelSite)
	}
	var steps []step
	for _, s := range []step{
		{"load", 10, (*logModel).loadNew}, {"repeat", 3, (*logModel).repeat}, {"publish", 4, (*logModel).publish},
		{"trim", 3, (*logModel).trim}, {"drop", 2, (*logModel).drop}, {"cut or mend", 2, (*logModel).cutOrMend},
		{"restart", 1, (*logModel).start}, {"back up", 2, (*logModel).backUp}, {"restore", 3, (*logModel).restore},
		{"snapshot", 2, (*logModel).snapshot}, {"roll back", 2, (*logModel).rollBack}, {"lose the log", 1, (*logModel).loseLog},
		{"repay", 3, (*logModel).repay},
	} {
		steps = append(steps, slices.Repeat([]step{s}, s.weight)...)
	}
	for seed := range uint64(modelSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newLogModel(t, seed)
			for range 50 {
				next, s := steps[m.random.IntN(len(steps))], m.sites[m.random.IntN(len(m.sites))]
				m.story = append(m.story, fmt.Sprint(next.name, " ", s.name))
				next.play(m, s)
				for _, each := range m.sites {
					m.check(each)
				}
			}
		})
	}
}

const modelSeeds = 24
