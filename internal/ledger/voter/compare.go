package voter

// This file finds a member whose database is sound in itself, but is not what the others have.
//
// Each scrub sums up the records as of a few revisions. Those are round numbers, so that members which scrub at
// different times have some in common. A member gives up its seat if most voters agree on another sum than its own.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"

	"braid/internal/base/ctxtime"
	"braid/internal/mesh"
)

const (
	digestsMethod = "ledger.digests"
	// compareBeats is half a minute, or half of scrubEvery.
	compareBeats = 100
	// roundestDigest is the largest power of two among the revisions that etcd keeps.
	roundestDigest = 4096
)

var errDiffers = errors.New("this member's database is not what most voters have")

// digests are the sums of all records, by revision.
type digests map[int64]uint64

// wantedDigests has no sums yet.
func wantedDigests(compacted, latest int64) digests {
	wanted := digests{}
	for unit := int64(1); unit <= roundestDigest; unit *= 2 {
		// The multiple before the last is the one that a member has which is just short of the last.
		for _, revision := range []int64{latest - latest%unit, latest - latest%unit - unit} {
			if revision >= max(compacted, 1) {
				wanted[revision] = 0
			}
		}
	}
	return wanted
}

// giveDigests answers only for the seat that is asked for, which also tells the ledgers of two restores apart.
func (v *Voter) giveDigests(ctx context.Context, seat *MemberID) (*digests, error) {
	child := v.runningChild()
	if _, t := v.known(); child == nil || t.seat != *seat {
		return &digests{}, nil
	}
	report, err := child.call(ctx, "Digests", struct{}{})
	return &report.Digests, err
}

// keepComparing returns errDiffers if this member is outvoted.
func (t *tenure) keepComparing(ctx context.Context, child *process) error {
	for rest := electionBeats * t.config.Heartbeat; ; rest = compareBeats * t.config.Heartbeat {
		ctxtime.Sleep(ctx, rest)
		own, err := child.call(ctx, "Digests", struct{}{})
		if err != nil {
			return err
		}
		memberList, _ := t.known()
		var others []digests
		for _, m := range memberList.voters() {
			if m.Seat == t.seat {
				continue
			}
			asking, cancel := context.WithTimeout(ctx, greetTimeout)
			theirs, err := mesh.Call[MemberID, digests](asking, t.mesh, m.Node, t.config.group.name(digestsMethod), &m.Seat)
			if cancel(); err == nil {
				others = append(others, *theirs)
			}
		}
		if revision, found := outvoted(own.Digests, others, len(memberList.voters())); found {
			return fmt.Errorf("%w, at revision %d", errDiffers, revision)
		}
	}
}

// outvoted needs two others that agree, since one against one does not say which has rotted.
func outvoted(own digests, others []digests, voters int) (revision int64, found bool) {
	for revision, sum := range own {
		votes := map[uint64]int{}
		for _, theirs := range others {
			if other, has := theirs[revision]; has && other != sum {
				if votes[other]++; votes[other] > max(1, voters/2) {
					return revision, true
				}
			}
		}
	}
	return 0, false
}

// forgetMark makes this disk count as an old one, so that a restart does not bring it back into service.
func (t *tenure) forgetMark() error {
	var rest marks
	t.set(func() { rest = maps.Clone(t.marks) })
	delete(rest, t.seat)
	return writeMarks(filepath.Join(t.config.Dir, marksFile), rest)
}
