package voter

// This file tells the ledger when a commit may be at one site only, and when another has it too.

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/mesh"
)

const reachMethod = "ledger.reach"

// majority names the site that has more than half of the votes, if one has.
func (r MemberList) majority() (piece.Site, bool) {
	voters, votes := r.voters(), map[piece.Site]int{}
	for _, m := range voters {
		if votes[m.Node.Site()]++; votes[m.Node.Site()] > len(voters)/2 {
			return m.Node.Site(), true
		}
	}
	return "", false
}

// Lopsided counts a site that is being drained, which keeps a learner until it is removed; see witness.go.
func (v *Voter) Lopsided() bool {
	memberList, _ := v.known()
	major, found := memberList.majority()
	return found && slices.ContainsFunc(v.mesh.Sites(), func(site piece.Site) bool {
		return site != major && v.mesh.SiteStanding(site) != mesh.Removed
	})
}

// A milestone is a revision of the ledger of one era.
type milestone struct {
	Era      uint64
	Revision int64
}

var errReached = errors.New("a second site has the revision")

// AwaitSecondSite asks the members outside the site that has most votes, whether or not they vote.
func (v *Voter) AwaitSecondSite(ctx context.Context, revision int64) error {
	for ; v.Lopsided(); ctxtime.Sleep(ctx, hurry) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		memberList, _ := v.known()
		major, _ := memberList.majority()
		round, cancel := context.WithTimeout(ctx, 2*greetTimeout)
		asking, round := errgroup.WithContext(round)
		for _, node := range slices.DeleteFunc(memberList.nodes(), func(n piece.Node) bool { return n.Site() == major }) {
			asking.Go(func() error {
				if v.hasReached(round, node, milestone{memberList.Era, revision}) {
					return errReached // which ends the other calls
				}
				return nil
			})
		}
		reached := asking.Wait() != nil
		if cancel(); reached {
			break
		}
	}
	return nil
}

func (v *Voter) hasReached(ctx context.Context, node piece.Node, m milestone) bool {
	has, err := mesh.Call[milestone, bool](ctx, v.mesh, node, v.config.group.name(reachMethod), &m)
	return err == nil && *has
}

// reach says whether this node's member has a revision in its database, on disk.
func (v *Voter) reach(ctx context.Context, m *milestone) (*bool, error) {
	child := v.runningChild()
	// A restore would still take the last copy, and would refuse a new member's.
	if has, err := copiesIn(v.config.Dir); child == nil || err != nil || has.last || has.learning {
		return new(false), err
	}
	report, err := child.call(ctx, "Reach", m.Revision)
	return new(err == nil && report.MemberList.Era == m.Era && report.Revision >= m.Revision), nil
}

// runningChild gives nil unless this node's member runs.
func (v *Voter) runningChild() (child *process) {
	if _, t := v.known(); t != nil {
		t.set(func() { child = t.child })
	}
	return child
}
