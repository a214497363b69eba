package voter

// This file makes the latest restore the one that counts.
//
// Of two ledgers the one with the higher era wins, and the other's members delete their copies. A clock cannot be
// trusted to order restores, so every node remembers those that it has met, and a restore goes above them all.
// A node may have missed one. Of two restores that were made without knowledge of each other,
// only the operator can say which is wanted.

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/look"
	"braid/internal/base/piece"
)

// eraFile lies beside MemoFile, so that it outlives the node's data.
const eraFile = "ledger-era"

// knownRestores are those that a node has met or heard of. An era alone would not do: a node that has met only
// its own abandoned restore has a higher one than the ledger in use, and knows nothing of that.
type knownRestores struct {
	// upTo is as Origin.After. As text it is a bare number, and comes first.
	upTo uint64
	// names are sorted, and each is an era, an @ and the restored node.
	names []string
}

func (o Origin) name() string { return fmt.Sprint(o.Era, "@", o.RestoredAt) }

// parseRestores leaves out what is damaged.
func parseRestores(text string) (k knownRestores) {
	for word := range strings.FieldsSeq(text) {
		if !strings.Contains(word, "@") {
			k.upTo = max(k.upTo, eraOf(word))
		} else if eraOf(word) > 0 {
			k.names = append(k.names, word)
		}
	}
	slices.Sort(k.names)
	k.names = slices.Compact(k.names)
	return k
}

func eraOf(name string) uint64 {
	number, _, _ := strings.Cut(name, "@")
	era, damage := strconv.ParseUint(number, 10, 64-indexBits)
	if damage != nil {
		return 0
	}
	return era
}

func (k knownRestores) String() string { return fmt.Sprint(k.upTo, " ", strings.Join(k.names, " ")) }

// with adds a restore, and those that it has overruled.
func (k knownRestores) with(o Origin) knownRestores {
	return parseRestores(fmt.Sprintln(k, o.name(), o.After, o.Knew))
}

func (k knownRestores) highestEra() uint64 {
	highest := k.upTo
	for _, name := range k.names {
		highest = max(highest, eraOf(name))
	}
	return highest
}

// overrules reports whether a restore was made with knowledge of an earlier ledger.
func (o Origin) overrules(earlier Origin) bool {
	return o.After >= earlier.Era || slices.Contains(strings.Fields(o.Knew), earlier.name())
}

func readRestores(memoDir string) (knownRestores, error) {
	if memoDir == "" {
		return knownRestores{}, nil
	}
	text, err := look.Read(filepath.Join(memoDir, eraFile))
	return parseRestores(string(text)), err
}

// remember goes on trying in the background if the disk fails it.
func (v *Voter) remember(restore Origin) {
	if restore.Era == 0 || v.config.MemoDir == "" {
		return
	}
	if err := v.addRestore(restore); err != nil {
		v.config.Log.Warn("ledger: cannot remember yet that the ledger was restored", "err", err)
		v.spawn(func() {
			for v.ctx.Err() == nil && v.addRestore(restore) != nil {
				ctxtime.Sleep(v.ctx, greetEvery)
			}
		})
	}
}

// addRestore never writes over a file that it could not read, which may have a higher era.
func (v *Voter) addRestore(restore Origin) error {
	v.raisingEra.Lock()
	defer v.raisingEra.Unlock()
	known, err := readRestores(v.config.MemoDir)
	if err != nil || slices.Contains(known.names, restore.name()) {
		return err
	}
	return replace(filepath.Join(v.config.MemoDir, eraFile), []byte(known.with(restore).String()))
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

// FromOwnCopy is of that ledger too.
func (v *Voter) FromOwnCopy() bool {
	memberList, _ := v.known()
	return memberList.OwnCopy
}

// checkRival refuses a ledger if that and this node's come from restores that did not know of each other. Either may have confirmed
// writes, so no member gives up its copy. A ledger with several voters goes on beside one with a single voter, whose nodes stop.
// Between equals the members of the lower era stop.
func (v *Voter) checkRival(other MemberList) error {
	if v.config.group == siteGroup { // the ledger has put its eras in order
		return nil
	}
	own, _ := v.known()
	lower, higher := own, other // also if they have the same era, as two restores in one minute do
	if other.Era < own.Era {
		lower, higher = other, own
	}
	if other.Origin == own.Origin || higher.overrules(lower.Origin) {
		if other.Era > own.Era {
			v.remember(other.Origin)
		}
		return nil
	}
	both := fmt.Sprintf("the ledger was restored both at %s, whose restore this node follows, and at %s", own.RestoredAt, other.RestoredAt)
	ownIsAlone, otherIsAlone := len(own.voters()) == 1, len(other.voters()) == 1
	if otherIsAlone && !ownIsAlone {
		return errors.New(both) // and the memo stays, or this node's disk would seem old at its next start
	}
	v.remember(other.Origin)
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
func (v *Voter) checkLedgerAt(ctx context.Context, node piece.Node, epoch uint64) error {
	if v.greet(ctx, []piece.Node{node}, greeting{}, nil)[node].Seat == 0 {
		return fmt.Errorf("%s does not say which ledger its member serves", node)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.memberList.Epoch != epoch {
		return errors.New("the log has begun a new epoch")
	}
	if v.config.group == ledgerGroup && v.used.Era != 0 && v.used != v.memberList.Origin {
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
