package voter

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/lab/tier"
)

func (s *site) memoOf(node piece.Node) string { return filepath.Join(s.dir, string(node), "memo") }

// awaitEqualLogs waits until every member has the last write, and has heard a mark of each other's.
func (s *site) awaitEqualLogs() {
	for ; ; ctxtime.Sleep(s.ctx, hurry) {
		s.check(s.ctx.Err())
		var ends []position
		heard := 0
		for node, l := range s.logs {
			_, t := l.voter.known()
			end := must(readPosition(s.memoOf(node), t.seat))
			ends = append(ends, position{Term: end.Term, Index: end.Index})
			t.set(func() {
				for _, mark := range t.marks {
					heard += int(min(mark, 1))
				}
			})
		}
		if len(slices.Compact(ends)) == 1 && heard == len(s.logs)*len(s.logs) {
			return
		}
	}
}

func TestTheLastOfThreeDisksGoesOnOnlyIfItProvesWhole(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct{ lagging, memosLost bool }{"whole": {}, "lagging": {lagging: true}, "unproven": {memosLost: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, 3)
			s.write()
			s.awaitEqualLogs()
			if c.lagging {
				s.kill("a/2")
				s.write()
			}
			s.kill(slices.Collect(maps.Keys(s.logs))...)
			if s.wipe("a/0", "a/1"); c.memosLost {
				s.check(errors.Join(os.RemoveAll(s.memoOf("a/0")), os.RemoveAll(s.memoOf("a/1"))))
			}
			if s.start(s.nodes...); c.lagging || c.memosLost {
				s.wantNewEpoch()
			} else {
				s.wantWhole()
			}
		})
	}
}

func TestOneOfTwoGoesOnAloneThoughTheLedgerNeverHeardOfTheThirdsRemoval(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := startSite(t, 3)
	records := s.anyLog().records()
	three := must(records.Get(s.ctx, "a"))
	s.kill("a/2")
	s.settle(2)
	s.write()
	s.check(records.Put(s.ctx, "a", three)) // as it would be if the site were cut off
	s.kill("a/1")
	s.wantWhole()
}

func TestADiskThatCannotBeReadIsNotTakenForAnEmptyOne(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "site-log")
	if err := os.MkdirAll(databaseIn(dir), 0o700); err != nil { // so each read fails, with an error of the system
		t.Fatal(err)
	}
	if _, err := salvage(dir, filepath.Join(t.TempDir(), "database"), false); !errors.Is(err, syscall.EISDIR) {
		t.Errorf("a new epoch would begin from an empty log: %v", err)
	}
	l := &SiteLog{voter: &Voter{config: Config{Dir: dir}}}
	if revision, err := l.describeCopy(t.Context(), nil); !errors.Is(err, syscall.EISDIR) {
		t.Errorf("the copy is said to have revision %v: %v", revision, err)
	}
}

func TestAMemberThatCannotWriteItsMemoLosesItsVote(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := startSite(t, 3)
	s.check(errors.Join(os.Rename(s.memoOf("a/2"), s.memoOf("a/2")+".away"), os.WriteFile(s.memoOf("a/2"), nil, 0o600)))
	for voters := s.nodes; slices.Contains(voters, "a/2"); ctxtime.Sleep(s.ctx, hurry) {
		s.check(s.ctx.Err())
		memberList, _ := s.anyLog().voter.known()
		voters = MemberList{Members: memberList.voters()}.nodes()
	}
	s.wantWhole()
}
