package voter

// This file has what a site's lead does for its log: it founds it, and names a successor when the voters cannot go on.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/mesh"
)

const (
	// foundWithin is how long a new site waits for enough of its nodes to start.
	foundWithin = 3 * time.Second
	// stalledAfter outlasts the moment between a change of members and its invitation, and a quick restart.
	stalledAfter = 2 * time.Second
	// succeedWithin is for replaying and copying a log on a busy disk.
	succeedWithin = time.Minute
	// retrySuccession is long, since each try stops the successor's member for a while.
	retrySuccession = 5 * time.Second
)

// A prospect is what the members' answers say of a log's future.
type prospect struct {
	MemberList
	// awake are the voters that serve, or are about to.
	awake []piece.Node
	// lost counts the voters that will never be back: their disks are empty, old or corrupt, or their nodes have been removed.
	lost int
}

func (p prospect) stalled() bool { return len(p.awake) <= len(p.voters())/2 }

// hopeless says that these voters can never commit again, and that none is merely down, which might have writes that the others lack.
func (p prospect) hopeless() bool { return p.stalled() && p.lost+len(p.awake) == len(p.voters()) }

// survivor is the one of two voters that is left.
func (p prospect) survivor() (piece.Node, bool) {
	if len(p.voters()) != 2 || len(p.awake) != 1 {
		return "", false
	}
	return p.awake[0], true
}

// poll greets the members and some other nodes, who may know a newer member list.
func (l *SiteLog) poll(ctx context.Context, others []piece.Node) prospect {
	v := l.voter
	asked, _ := v.known()
	asking, cancel := context.WithTimeout(ctx, greetTimeout)
	answers := v.greet(asking, slices.Concat(asked.nodes(), v.tipped(), others), greeting{}, nil)
	cancel()
	memberList, _ := v.known()
	if !slices.Equal(memberList.Members, asked.Members) && ctx.Err() == nil {
		return l.poll(ctx, nil)
	}
	p := prospect{MemberList: asked}
	for _, m := range asked.voters() {
		switch a := answers[m.Node]; {
		case a.phaseOf(m.Seat) == Vacant || a.Lost || v.mesh.Standing(m.Node) == mesh.Removed:
			p.lost++
		case a.Phase >= Checking:
			p.awake = append(p.awake, m.Node)
		}
	}
	return p
}

// Lead is a duty of the site's lead. Two leads at once do no harm.
func (l *SiteLog) Lead(ctx context.Context) {
	for well := time.Now(); ctx.Err() == nil; {
		rest := lookEvery
		var err error
		switch p := l.poll(ctx, nil); {
		case len(p.Members) == 0:
			err, rest = l.found(ctx, time.Since(well) > foundWithin), hurry
		case !p.stalled():
			well = time.Now()
		case time.Since(well) >= stalledAfter:
			err = l.replaceVoters(ctx)
		}
		if err != nil && ctx.Err() == nil {
			l.voter.config.Log.Warn("it does not serve yet", "err", err)
			rest = min(rest*10, retrySuccession)
		}
		ctxtime.Sleep(ctx, rest)
	}
}

// found makes the site's first log, unless the ledger or a live node knows of one.
// A founder is invited just once, so one that loses its disk never comes back in the same seat.
func (l *SiteLog) found(ctx context.Context, withWhoever bool) error {
	v := l.voter
	asking, cancel := context.WithTimeout(ctx, greetTimeout)
	answers := v.greet(asking, v.mesh.Live(), greeting{}, nil)
	cancel()
	if known, _ := v.known(); len(known.Members) > 0 {
		return nil
	}
	if record, err := l.readRecord(ctx); err != nil || len(record.MemberList.Members) > 0 {
		return err
	}
	nodes := rosterOf(v.mesh)
	for i := range nodes {
		nodes[i].Alive = answers[nodes[i].Node].Phase != Silent
	}
	var members []Member
	for _, node := range nodes.founders(v.mesh.Self()) {
		members = append(members, Member{Seat: newSeat(), Node: node})
	}
	if len(members) < nodes.wanted() && !withWhoever {
		return nil
	}
	memberList := newMemberList(l.nextOrigin(Origin{}), 0, members)
	// The end of this node's term must not come between the claim and the invitations.
	ctx, cancel = context.WithTimeout(v.ctx, succeedWithin)
	defer cancel()
	if err := l.claim(ctx, memberList); err != nil {
		return err
	}
	var invitations errgroup.Group
	for _, m := range members {
		invitations.Go(func() error { return v.invite(ctx, m, memberList) })
	}
	defer v.learn(memberList)
	return invitations.Wait()
}

var errAwaitingVoters = errors.New("most of its voters are down: start them again or, if their disks are gone for good, remove those nodes")

// replaceVoters asks the node with the best copy to begin a new era. That node checks again that it may.
func (l *SiteLog) replaceVoters(ctx context.Context) error {
	v := l.voter
	if _, err := l.readRecord(ctx); err != nil {
		return err
	}
	p := l.poll(ctx, v.mesh.Live())
	successor, found := p.survivor()
	switch {
	case !p.stalled():
		return nil
	case !found && !p.hopeless():
		return errAwaitingVoters
	case !found:
		var err error
		if successor, err = l.newestCopy(ctx); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, succeedWithin)
	defer cancel()
	ctx, cancel = v.mesh.WhileAlive(ctx, successor)
	defer cancel()
	_, err := mesh.Call[struct{}, struct{}](ctx, v.mesh, successor, siteGroup.name(succeedMethod), &struct{}{})
	return err
}

// newestCopy needs an answer from every live node, since one that is silent may be in the middle of a succession.
// One that has no seat, and answers that it runs no log at all, must not hold the site up.
func (l *SiteLog) newestCopy(ctx context.Context) (piece.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	m := l.voter.mesh
	memberList, _ := l.voter.known()
	best, newest := m.Self(), int64(0)
	var mu sync.Mutex
	var asking errgroup.Group
	for _, node := range m.Live() {
		asking.Go(func() error {
			revision, err := mesh.Call[struct{}, int64](ctx, m, node, siteGroup.name(copyMethod), &struct{}{})
			mu.Lock()
			defer mu.Unlock()
			if err == nil && *revision > newest {
				best, newest = node, *revision
			}
			if connect.CodeOf(err) == connect.CodeUnimplemented && !slices.Contains(memberList.nodes(), node) {
				return nil
			}
			return err
		})
	}
	err := asking.Wait()
	return best, err
}
