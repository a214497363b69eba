package voter

// This file proves that a stopped member of a site's log has every committed write, so that it may go on without a new epoch.
//
// One of two voters has them all, since each commit has needed it. But etcd commits by the old voters until its leader has
// applied a change, so the member must also have a write from after that. The leader notes the voters in the log itself,
// which works at a site that is cut off, and in the ledger.
//
// Of more voters, one has every write if it would win an election: no commit can have missed a majority whose logs end no later.
// A voter that has lost its disk can still take part in that, since the end of its log is noted beside its certificates.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"braid/internal/ledger/kv"
	"braid/internal/mesh"
)

const (
	votersKey    = "voters"
	remainMethod = "ledger.remains"
)

// noteVoters is for the leader. Nil withdraws the note, since the same voters may come back after others have committed.
func (c *Control) noteVoters(ctx context.Context, voters []Member) error {
	if c.server.Leader() != c.server.MemberID() {
		return errors.New("this member no longer leads")
	}
	note := kv.Putting(votersKey, voters)
	_, err := c.server.Put(ctx, &pb.PutRequest{Key: note.KeyBytes(), Value: note.ValueBytes()})
	return err
}

func notedVotersIn(database string) (voters []Member, _ error) {
	var last []byte
	err := recordsIn(database)(func(key, value []byte) {
		if string(key) == votersKey {
			last = value
		}
	})
	if err != nil || last == nil {
		return nil, err
	}
	return voters, kv.Decode(last, &voters)
}

// checkWhole needs the member to have stopped.
func (r *replayedLog) checkWhole(p prospect, record logRecord, t *tenure) error {
	voters := r.MemberList.voters()
	isRecorded := slices.Equal(voters, record.MemberList.voters()) && r.Revision >= record.Revision
	switch {
	case !slices.ContainsFunc(voters, func(m Member) bool { return m.Seat == t.seat }):
		return errors.New("it was no voter")
	case r.changing || !slices.Equal(voters, p.voters()):
		return errors.New("the voters were changing")
	case len(voters) == 2 && (isRecorded || slices.Equal(voters, r.noted)):
		return nil
	case p.hopeless() && 1+t.countBehind(voters, r.last) > len(voters)/2:
		return nil
	}
	return errors.New("the other voters may have committed without it")
}

// remains are what a node knows of a seat whose disk is lost.
type remains struct {
	// End is zero unless the node's files are of that seat, and it does not run its member.
	End  position
	Mark uint64
}

// countBehind counts the lost voters whose logs ended no later than an entry.
func (t *tenure) countBehind(voters []Member, last position) int {
	ctx, cancel := context.WithTimeout(t.ctx, greetTimeout)
	defer cancel()
	var behind atomic.Int64
	var asking sync.WaitGroup
	for _, m := range slices.DeleteFunc(slices.Clone(voters), func(m Member) bool { return m.Seat == t.seat }) {
		asking.Go(func() {
			left, err := mesh.Call[MemberID, remains](ctx, t.mesh, m.Node, siteGroup.name(remainMethod), &m.Seat)
			var heard uint64
			t.set(func() { heard = t.marks[m.Seat] })
			// A lower mark than this member has heard shows that those files have been put back from a snapshot.
			if err == nil && left.End.Term > 0 && left.Mark >= heard && heard > 0 && left.End.compare(last) <= 0 {
				behind.Add(1)
			}
		})
	}
	asking.Wait()
	return int(behind.Load())
}

func (v *Voter) giveRemains(_ context.Context, seat *MemberID) (*remains, error) {
	if memberList, t := v.known(); v.config.MemoDir == "" || t != nil && t.seat == *seat && !t.hear(greeting{}, memberList).Lost {
		return &remains{}, nil
	}
	end, errEnd := readPosition(v.config.MemoDir, *seat)
	m, errMemo := readMemo(v.config.MemoDir)
	// Others may hear of a mark just before the memo has it.
	return &remains{position{Term: end.Term, Index: end.Index}, m.Marks[*seat] + 1}, errors.Join(errEnd, errMemo)
}
