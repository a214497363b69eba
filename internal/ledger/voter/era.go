package voter

// This file makes the latest restore the one that counts.
//
// Of two ledgers the one with the higher era wins, and the other's members delete their copies. A clock cannot be
// trusted to order restores, so every node remembers the highest era that it has met, and a restore goes above that.
// A node may have missed one. Of two restores that were made without knowledge of each other,
// only the operator can say which is wanted.

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/look"
	"braid/internal/base/piece"
)

// eraFile lies beside MemoFile, so that it outlives the node's data.
const eraFile = "ledger-era"

// readEra gives 0 for a file that is absent or damaged.
func readEra(memoDir string) (uint64, error) {
	text, err := look.Read(filepath.Join(memoDir, eraFile))
	era, damage := strconv.ParseUint(string(text), 10, 28) // see MemberList.edition
	if damage != nil {
		era = 0
	}
	return era, err
}

// rememberEra goes on trying in the background if the disk fails it.
func (v *Voter) rememberEra(era uint64) {
	if era == 0 || v.config.MemoDir == "" {
		return
	}
	if err := v.raiseEra(era); err != nil {
		v.config.Log.Warn("ledger: cannot remember yet that the ledger was restored", "err", err)
		v.spawn(func() {
			for v.ctx.Err() == nil && v.raiseEra(era) != nil {
				ctxtime.Sleep(v.ctx, greetEvery)
			}
		})
	}
}

// raiseEra never writes over a file that it could not read, which may have a higher era.
func (v *Voter) raiseEra(era uint64) error {
	v.raisingEra.Lock()
	defer v.raisingEra.Unlock()
	if known, err := readEra(v.config.MemoDir); err != nil || known >= era {
		return err
	}
	return replace(filepath.Join(v.config.MemoDir, eraFile), strconv.AppendUint(nil, era, 10))
}

// GraceLeft relies on this: a node learns of a restore before it uses a member of the restored ledger.
func (v *Voter) GraceLeft() time.Duration {
	memberList, _ := v.known()
	return v.grace.left(memberList.Origin)
}

// OriginID is of the newest ledger that this node knows of, and so is never older than a read that came before it.
func (v *Voter) OriginID() piece.ID {
	memberList, _ := v.known()
	return piece.Name(memberList.Era, memberList.After, memberList.RestoredAt)
}

// Era is of the same ledger as OriginID.
func (v *Voter) Era() uint64 {
	memberList, _ := v.known()
	return memberList.Era
}

// checkRival refuses a ledger if that and this node's come from restores that did not know of each other. Either may have confirmed
// writes, so no member gives up its copy. A ledger with several voters goes on beside one with a single voter, whose nodes stop.
// Between equals the members of the lower era stop.
func (v *Voter) checkRival(other MemberList) error {
	own, _ := v.known()
	lower, higher := own, other // also if they have the same era, as two restores in one minute do
	if other.Era < own.Era {
		lower, higher = other, own
	}
	if other.Origin == own.Origin || higher.After >= lower.Era {
		if other.Era > own.Era {
			v.rememberEra(other.Era)
		}
		return nil
	}
	both := fmt.Sprintf("the ledger was restored both at %s, whose restore this node follows, and at %s", own.RestoredAt, other.RestoredAt)
	ownIsAlone, otherIsAlone := len(own.voters()) == 1, len(other.voters()) == 1
	if otherIsAlone && !ownIsAlone {
		return errors.New(both) // and the memo stays, or this node's disk would seem old at its next start
	}
	v.rememberEra(other.Era)
	if ownIsAlone == otherIsAlone && (other.Era < own.Era || !slices.Contains(own.nodes(), v.mesh.Self())) {
		return nil
	}
	return v.fail(fmt.Errorf("%s, and other nodes follow that one; this node's copy is untouched. "+
		"To use this node's, stop every node and restore here again; to use the other, delete %s", both, v.config.Dir))
}

// ErrRestoredAgain says that the node's process must start afresh. The first restore raises every revision above those before it.
// A later one may come from the same backup or an older one, and use them again, so nothing that the node remembers by revision holds.
var ErrRestoredAgain = errors.New("the ledger has been restored again while this node ran")

// checkLedgerAt comes between connecting to a node's member and using it. That may be a member of a restored ledger by now.
func (v *Voter) checkLedgerAt(ctx context.Context, node piece.Node) error {
	if v.greet(ctx, []piece.Node{node}, greeting{}, nil)[node].Seat == 0 {
		return fmt.Errorf("%s does not say which ledger its member serves", node)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.used.Era != 0 && v.used != v.memberList.Origin {
		return v.fail(ErrRestoredAgain)
	}
	v.used = v.memberList.Origin
	return nil
}

// fail ends Watch with an error, and returns that.
func (v *Voter) fail(err error) error {
	select {
	case v.failed <- err:
	default:
	}
	return err
}

// Watch returns when the context ends, or with an error if the node must stop: ErrRestoredAgain, or one for an operator to decide.
func (v *Voter) Watch(ctx context.Context) error {
	select {
	case err := <-v.failed:
		return err
	case <-ctx.Done():
		return nil
	}
}
