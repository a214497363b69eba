package voter

// This file runs a site's log: a second etcd cluster, whose members are all at that site (journal/site-ingest.md).
//
// Seats, marks, scrubs and the steward are as in the ledger. But nobody founds or restores a site's log by hand.
// The ledger has a record of each, and a compare-and-swap on that decides who may begin a new era of it.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/durable"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/sitelog"
	"braid/internal/mesh"
)

const (
	// siteHeartbeat makes a leader's death cost 1 to 2 s.
	siteHeartbeat = 100 * time.Millisecond
	// epochBits are those of a revision below its epoch.
	epochBits     = 36
	logCollection = "log"
)

// A logRecord is what the ledger knows of a site's log.
type logRecord struct {
	MemberList MemberList `cbor:"1,keyasint"`
	// Revision is not below any write that earlier voters committed without these.
	Revision int64 `cbor:"2,keyasint,omitempty"`
	// LedgerEra differs from the ledger's own if that has been restored since.
	LedgerEra uint64 `cbor:"3,keyasint,omitempty"`
}

// SiteLogConfig says where a node keeps its part of its site's log.
type SiteLogConfig struct {
	// Dir and MemoDir are as in Config, and must not be the ledger's.
	Dir, MemoDir string
	Log          *slog.Logger
	Ledger       *ledger.Ledger
	// Prepare makes the log fit for use, in each epoch and after each restore of the ledger. Every node's calls
	// wait until it has succeeded there, so it must recognise its own effect.
	Prepare func(context.Context, kv.Store, sitelog.Epoch) error
}

// A SiteLog is one node's part in its site's log, whether or not it holds a seat.
type SiteLog struct {
	voter   *Voter
	book    *ledger.Ledger
	prepare func(context.Context, kv.Store, sitelog.Epoch) error
	// preparing has room for one caller.
	preparing chan struct{}
	// prepared is the last epoch that Prepare has succeeded in.
	prepared atomic.Pointer[sitelog.Epoch]
	// resumed says that the node has started with a seat, and has yet to begin a timeline. It is guarded by preparing.
	resumed bool
}

// StartSiteLog takes up the node's seat, if it has one. It waits for neither the log nor the ledger.
func StartSiteLog(m *mesh.Mesh, c SiteLogConfig) (*SiteLog, error) {
	if c.Log == nil {
		c.Log = slog.Default()
	}
	log := slog.New(siteLogHandler{c.Log.Handler()})
	if c.MemoDir != "" {
		if err := durable.MakeFolder(c.MemoDir, 0o700); err != nil {
			log.Warn("this node cannot vote", "err", err)
		}
	}
	_ = os.Rename(c.Dir+replacedSuffix, c.Dir) // it is there if takePlace was cut short; this never takes the place of a folder
	v, seat, err := open(m, Config{Dir: c.Dir, MemoDir: c.MemoDir, Log: log, Heartbeat: siteHeartbeat, group: siteGroup})
	if err != nil {
		return nil, err
	}
	l := &SiteLog{voter: v, book: c.Ledger, prepare: c.Prepare, preparing: make(chan struct{}, 1), resumed: seat != 0}
	if err := l.resume(seat); err != nil {
		v.Close()
		return nil, err
	}
	v.spawn(l.keepRecording)
	v.serve()
	offer(m, siteGroup, copyMethod, l.describeCopy)
	offer(m, siteGroup, succeedMethod, l.succeed)
	offer(m, siteGroup, disownMethod, l.standDown)
	offer(m, siteGroup, remainMethod, v.giveRemains)
	return l, nil
}

// Close ends the node's member, if it has one. The seat stays on disk.
func (l *SiteLog) Close() { l.voter.Close() }

// Store is this node's handle on the log's records. It connects when first used.
// Revisions only rise, and the bits above the lowest 36 are the number of their epoch.
func (l *SiteLog) Store() kv.Store { return l.storeOn(l) }

func (l *SiteLog) unprepared() kv.Store { return l.storeOn(l.voter.finder) }

func (l *SiteLog) storeOn(voters kv.Voters) kv.Store {
	return kv.Store{Voters: voters, Node: l.voter.mesh.Self, InSite: true, Unavailable: fmt.Sprintf("the log of site %s did not answer; most of its voters must be up, and `braid doctor` names them", l.site())}
}

// Pick gives a client only of an epoch that has been prepared. A client never connects to another epoch's member.
func (l *SiteLog) Pick(ctx context.Context) (*clientv3.Client, error) {
	client, epoch, err := l.voter.finder.pick(ctx)
	if err != nil || l.prepare == nil || l.isPrepared(epoch) {
		return client, err
	}
	select {
	case l.preparing <- struct{}{}:
		defer func() { <-l.preparing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if l.resumed {
		if err := sitelog.BeginTimeline(ctx, l.unprepared()); err != nil {
			return nil, fmt.Errorf("open the site's log: %w", err)
		}
		l.resumed = false
	}
	if _, err := l.book.Voters.Pick(ctx); err != nil { // a node that has just started learns of a restore that way
		return nil, err
	}
	if memberList, _ := l.voter.known(); !l.isPrepared(memberList.Epoch) {
		next := sitelog.Epoch{Number: memberList.Epoch, LedgerEra: l.ledgerEra()}
		if err := l.prepare(ctx, l.unprepared(), next); err != nil {
			return nil, fmt.Errorf("prepare the site's log: %w", err)
		}
		l.prepared.Store(&next)
	}
	return client, nil
}

func (l *SiteLog) isPrepared(epoch uint64) bool {
	last := l.prepared.Load()
	return last != nil && last.Number >= epoch && last.LedgerEra == l.ledgerEra()
}

// Urge has the node look for a better member more often.
func (l *SiteLog) Urge() { l.voter.finder.Urge() }

// Health asks every member how it is. It also says whether a live node has yet to get a vote that is due to it, or the ledger to hear of that.
func (l *SiteLog) Health(ctx context.Context) (_ []Standing, growing bool) {
	standings := l.Standings(ctx)
	memberList, _ := l.voter.known()
	voters, nodes := memberList.voters(), rosterOf(l.voter.mesh)
	if len(voters) < nodes.wanted() && len(nodes.free(MemberList{Members: voters}.nodes(), "")) > 0 {
		return standings, true
	}
	ctx, cancel := context.WithTimeout(ctx, homeTimeout)
	defer cancel()
	record, err := core.NewCollection[logRecord](&l.book.Local().Core, logCollection).Get(ctx, l.site())
	return standings, err == nil && len(voters) == 2 && !slices.Equal(voters, record.MemberList.voters()) // only two voters rely on it
}

// Standings asks every member how it is.
func (l *SiteLog) Standings(ctx context.Context) []Standing { return l.voter.Standings(ctx) }

// CanSpare reports whether the log serves, and whether it would go on with every write if a draining node were removed.
func (l *SiteLog) CanSpare(ctx context.Context, node piece.Node) (serves, can bool) {
	p := l.poll(ctx, nil)
	if len(p.Members) == 0 || p.stalled() {
		return false, false
	}
	if !slices.ContainsFunc(p.voters(), func(m Member) bool { return m.Node == node }) {
		return true, true
	}
	record, err := l.readRecord(ctx) // the other can go on alone only by that
	return true, err == nil && len(p.voters()) == 2 && slices.Equal(p.voters(), record.MemberList.voters()) && !rosterOf(l.voter.mesh).find(node).Draining
}

func (l *SiteLog) records() core.Collection[logRecord] {
	return core.NewCollection[logRecord](&l.book.Core, logCollection)
}

func (l *SiteLog) site() string { return string(l.voter.mesh.Self().Site()) }

func (l *SiteLog) ledgerEra() uint64 { return l.book.Voters.Era() }

// readRecord gives an empty record if there is none.
func (l *SiteLog) readRecord(ctx context.Context) (logRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	record, err := l.records().Get(ctx, l.site())
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return logRecord{}, fmt.Errorf("read the ledger's record of this site's log: %w", err)
	}
	l.voter.learn(record.MemberList)
	return record, nil
}

// keepRecording keeps the ledger's record up to date while this node's member leads.
func (l *SiteLog) keepRecording() {
	var last logRecord
	for {
		select {
		case <-l.voter.ctx.Done():
			return
		case memberList := <-l.voter.leading:
			next := logRecord{MemberList: memberList, LedgerEra: l.ledgerEra()}
			if next.LedgerEra == last.LedgerEra && slices.Equal(memberList.Members, last.MemberList.Members) {
				continue
			}
			if err := l.record(next); err != nil {
				l.voter.config.Log.Debug("cannot record the members yet", "err", err)
			} else {
				last = next
			}
		}
	}
}

// record takes a member list that the leader has applied. Etcd goes on committing by the old voters until then, and the read comes after.
func (l *SiteLog) record(next logRecord) (err error) {
	ctx, cancel := context.WithTimeout(l.voter.ctx, changeTimeout)
	defer cancel()
	next.Revision, err = kv.View(ctx, l.unprepared(), func(t *kv.Txn) (int64, error) {
		_, err := t.Peek("any key")
		return t.Revision, err
	})
	if err != nil {
		return err
	}
	return l.records().Update(ctx, l.site(), func(old *logRecord) (*logRecord, error) {
		if old != nil && (old.MemberList.edition() > next.MemberList.edition() ||
			old.LedgerEra == next.LedgerEra && slices.Equal(old.MemberList.Members, next.MemberList.Members)) {
			l.voter.learn(old.MemberList)
			return old, nil
		}
		return &next, nil
	})
}

var errOvertaken = errors.New("another node has begun a new era of the log first")

// claim records a new era, unless the ledger has one that its founder did not know of.
func (l *SiteLog) claim(ctx context.Context, memberList MemberList) error {
	return l.records().Update(ctx, l.site(), func(old *logRecord) (*logRecord, error) {
		switch {
		case old == nil || old.MemberList.Era <= memberList.After:
			return &logRecord{MemberList: memberList, LedgerEra: l.ledgerEra()}, nil
		case old.MemberList.Origin == memberList.Origin:
			return old, nil
		}
		return nil, errOvertaken
	})
}

// nextOrigin goes by the clock too, since a restored ledger may have forgotten the last era.
func (l *SiteLog) nextOrigin(last Origin) Origin {
	return Origin{
		Era: max(uint64(time.Now().Unix()/60), last.Era+1), After: last.Era, RestoredAt: l.voter.mesh.Self(),
		Epoch: last.Epoch,
	}
}
