package voter

// This file lets one node begin a new era of its site's log, when the voters cannot go on.
//
// If they were two, the survivor's log has every committed write. It commits all that it has, and goes on with the same
// revisions. The old era cannot commit without it, so nothing is lost, and it does no harm if the other was only cut off.
// Otherwise most voters must be lost for good. Unless the newest copy that is left proves whole (whole.go), it begins a new epoch too.
//
// The successor stops its member, builds the next folder beside the old one, claims the era in the ledger, and swaps the folders.
// Once the next folder is complete, the old member must not run until the ledger has answered, even after a restart.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

const (
	copyMethod    = "ledger.copy"
	succeedMethod = "ledger.succeed"

	// These are on the names of folders beside the log's.
	nextSuffix = ".next"
	workSuffix = ".work"
)

var (
	errSucceeding = errors.New("this node is changing its seat")
	errRotten     = errors.New("the member's files are corrupt")
	errCanGoOn    = errors.New("the log's voters may yet go on")
)

// describeCopy gives the revision of this node's copy, or 0 if it has none or that is corrupt. It fails if it cannot tell.
func (l *SiteLog) describeCopy(context.Context, *struct{}) (*int64, error) {
	v := l.voter
	if !v.seating.TryLock() {
		return nil, errSucceeding
	}
	defer v.seating.Unlock()
	database, _, err := ownCopy(v.config.Dir)
	if err != nil {
		return new(int64), unlessNoCopy(err)
	}
	if child := v.runningChild(); child != nil && database == databaseIn(v.config.Dir) { // which has locked the file
		ctx, cancel := context.WithTimeout(v.ctx, greetTimeout)
		defer cancel()
		report, err := child.call(ctx, "Report", struct{}{})
		return &report.Revision, err
	}
	revision, err := revisionOf(database)
	if err = cmp.Or(readThrough(database), err); provesNothing(err) {
		return nil, fmt.Errorf("read %s: %w", database, err)
	}
	return &revision, nil
}

// revisionOf is that of a database's last write.
func revisionOf(database string) (revision int64, err error) {
	err = viewDatabase(database, func(tx *bbolt.Tx) error {
		if last, _ := tx.Bucket(schema.Key.Name()).Cursor().Last(); last != nil {
			revision = int64(binary.BigEndian.Uint64(last))
		}
		return nil
	})
	return revision, err
}

// succeed goes on though its caller does not wait.
func (l *SiteLog) succeed(context.Context, *struct{}) (*struct{}, error) {
	v := l.voter
	if !v.seating.TryLock() {
		return nil, errSucceeding
	}
	defer v.seating.Unlock()
	record, err := l.readRecord(v.ctx)
	if err != nil {
		return nil, err
	}
	p := l.poll(v.ctx, v.mesh.Live())
	survivor, _ := p.survivor()
	if v.ctx.Err() != nil || survivor != v.mesh.Self() && !p.hopeless() {
		return nil, errCanGoOn
	}
	_, old := v.known()
	var seat MemberID
	if old != nil {
		if old.end(); old.fit() {
			seat = old.seat
		}
	}
	if err := l.buildNext(p, record, old); err != nil {
		return nil, errors.Join(err, l.sitAgain(seat))
	}
	return &struct{}{}, l.settle(seat)
}

// resume takes up the node's seat at its start, or finishes the succession that a crash has cut short.
func (l *SiteLog) resume(seat MemberID) error {
	v := l.voter
	next, _, err := readSeat(v.config.Dir+nextSuffix, v.mesh.Self())
	if err != nil && !errors.Is(err, errSeatDamaged) {
		return err
	} else if next == 0 {
		return l.sitAgain(seat)
	}
	v.seating.Lock()
	go func() {
		defer v.seating.Unlock()
		if err := l.settle(seat); err != nil && v.ctx.Err() == nil {
			v.config.Log.Warn("this node has not begun its new era", "err", err)
		}
	}()
	return nil
}

// sitAgain gives up the next folder, and takes up the old seat, if any.
func (l *SiteLog) sitAgain(seat MemberID) error {
	if err := vacate(l.voter.config.Dir + nextSuffix); err != nil {
		return err
	}
	if seat != 0 {
		l.voter.sit(seat, false)
	}
	return nil
}

// settle claims the era of the next folder, for however long the ledger takes to answer.
func (l *SiteLog) settle(oldSeat MemberID) error {
	v := l.voter
	next := v.config.Dir + nextSuffix
	seat, memberList, err := readSeat(next, v.mesh.Self())
	if err != nil {
		return err
	}
	if err := l.claim(v.ctx, memberList); errors.Is(err, errOvertaken) {
		return errors.Join(err, l.sitAgain(oldSeat))
	} else if err != nil {
		return err
	}
	if err := takePlace(next, v.config.Dir); err != nil {
		return err
	}
	v.learn(memberList)
	v.sit(seat, true)
	return nil
}

// buildNext writes the seat last, which makes the folder complete.
func (l *SiteLog) buildNext(p prospect, record logRecord, old *tenure) error {
	v := l.voter
	next, work := v.config.Dir+nextSuffix, v.config.Dir+workSuffix
	if err := errors.Join(vacate(next), os.RemoveAll(work), os.Mkdir(work, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(work)
	origin, database := l.nextOrigin(p.Origin), filepath.Join(work, "database")
	replayed, err := replay(old, filepath.Join(work, "replay"), database)
	if err == nil {
		err = errors.Join(old.checkStopped(), replayed.checkWhole(p, record, old))
	}
	var bump uint64
	if err != nil {
		if !p.hopeless() || v.ctx.Err() != nil || provesNothing(err) {
			return fmt.Errorf("%w, and this node's copy may lack writes: %w", errAwaitingVoters, err)
		}
		v.config.Log.Warn("most voters are lost, so a new epoch begins from a copy that may lack writes", "err", err)
		revision, err := salvage(v.config.Dir, database, replayed != nil)
		if err != nil {
			return err
		}
		origin.Epoch = origin.Era
		bump = origin.Epoch<<epochBits - uint64(revision)
	} else {
		v.config.Log.Info("this node goes on alone, with every write", "revision", replayed.Revision)
	}
	member := Member{Seat: newSeat(), Node: v.mesh.Self()}
	if err := restoreAs(member, database, next, bump); err != nil {
		return err
	}
	earlier, _ := readMemo(v.config.MemoDir) // what it lacks can only make the new seat's disk seem older
	if err := errors.Join(syncTree(next), writeEarlier(next, earlier)); err != nil {
		return err
	}
	return writeSeat(next, member.Seat, MemberList{Origin: origin, Members: []Member{member}})
}

// salvage makes a database of the node's own copy, or an empty one if it has none or that is corrupt.
func salvage(dir, database string, made bool) (revision int64, err error) {
	if !made {
		own, _, err := ownCopy(dir)
		if err == nil {
			err = errors.Join(os.RemoveAll(database), readThrough(own), rebuild(own, database, digest{}))
		}
		if provesNothing(err) {
			return 0, fmt.Errorf("copy this node's database: %w", err)
		} else if err != nil {
			return 0, errors.Join(os.RemoveAll(database), writeEmpty(database))
		}
	}
	return revisionOf(database)
}

func writeEmpty(path string) error {
	database, err := bbolt.Open(path, 0o600, nil)
	if err != nil {
		return err
	}
	return errors.Join(database.Update(func(tx *bbolt.Tx) (err error) {
		for _, bucket := range schema.AllBuckets {
			_, failed := tx.CreateBucketIfNotExists(bucket.Name())
			err = errors.Join(err, failed)
		}
		return err
	}), database.Close())
}
