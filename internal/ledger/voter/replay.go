package voter

// This file reads all that a stopped member of a site's log has, and says how far that can be trusted.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	bberrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"braid/internal/base/ctxtime"
)

// A replayedLog is a member's state once all of its log has been applied, whether or not it was known to be committed.
type replayedLog struct {
	Report
	// changing says that the doubtful part of the log changes who votes.
	changing bool
	// last is its last entry, and noted has the voters of its votersKey.
	last  position
	noted []Member
}

// replay runs a copy of a stopped member by itself, and writes what that comes to as a new database.
func replay(t *tenure, dir, database string) (*replayedLog, error) {
	if t == nil {
		return nil, errors.New("it has no seat")
	}
	if has, err := copiesIn(t.config.Dir); err != nil || has.learning {
		return nil, errors.Join(errors.New("it had not caught up"), err)
	}
	sockets := filepath.Join(dir, socketDir)
	if err := errors.Join(os.CopyFS(filepath.Join(dir, etcdDir), os.DirFS(filepath.Join(t.config.Dir, etcdDir))), os.Mkdir(sockets, 0o700)); err != nil {
		return nil, err
	}
	if err := linkOrCopy(filepath.Join(t.config.Dir, digestFile), filepath.Join(dir, digestFile)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	var replayed replayedLog
	applied, _ := readApplied(filepath.Join(t.config.Dir, appliedFile)) // without it, more of the log is doubtful
	if err := catchPanic(func() (err error) { replayed.last, replayed.changing, err = commitAll(logIn(dir), applied); return err }); err != nil {
		return nil, err
	}
	memberList, _ := t.known()
	orders := t.orders(memberList)
	orders.Dir, orders.Alone = filepath.Join(dir, etcdDir), true
	var err error
	if replayed.Report, err = t.applyUpTo(replayed.last.Index, orders, sockets); err != nil {
		return nil, err
	}
	if err := rebuild(databaseIn(dir), database, digest{}); err != nil {
		return nil, err
	}
	replayed.noted, err = notedVotersIn(database)
	return &replayed, err
}

// checkStopped makes the checks that come before a member's start.
func (t *tenure) checkStopped() error {
	if !t.fit() {
		return errors.New("its member is unfit")
	}
	noted, err := readApplied(filepath.Join(t.config.Dir, appliedFile))
	return errors.Join(err, t.checkDisk(), checkApplied(filepath.Join(t.config.Dir, etcdDir), noted))
}

// findRot gives errRotten if a stopped member can never start. It may be the log's only one, which no steward would replace.
// A file that cannot be read, or a disk that is full, proves nothing.
func (t *tenure) findRot() error {
	dir := t.config.Dir
	noted, errNoted := readApplied(filepath.Join(dir, appliedFile))
	earlier, errEarlier := readDigest(filepath.Join(dir, digestFile))
	if errNoted != nil || errEarlier != nil {
		return nil
	}
	_, err := positionOfLog(logIn(dir), t.seat)
	if err = cmp.Or(err, readThrough(databaseIn(dir)), scrubFile(databaseIn(dir), earlier)); err == nil {
		err = catchPanic(func() error { return checkApplied(filepath.Join(dir, etcdDir), noted) })
	}
	if err == nil || provesNothing(err) {
		return nil
	}
	return fmt.Errorf("%w: %w", errRotten, err)
}

// provesNothing reports whether an error comes from the system, and so says nothing about what a file holds, or whether it exists.
func provesNothing(err error) bool {
	return errors.As(err, new(syscall.Errno)) && !errors.Is(err, os.ErrNotExist) || errors.Is(err, bberrors.ErrTimeout)
}

// readThrough comes before a database is mapped, since a read that fails there looks like a page that points beyond the file.
func readThrough(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, file)
	return errors.Join(err, file.Close())
}

func (t *tenure) applyUpTo(index uint64, orders childOrders, sockets string) (Report, error) {
	ctx, cancel := context.WithTimeout(t.ctx, succeedWithin)
	defer cancel()
	child, err := startProcess(orders, sockets, t.log)
	if err != nil {
		return Report{}, err
	}
	defer child.stop()
	for {
		// Reach commits the database after it has made its report.
		if report, err := child.call(ctx, "Reach", int64(0)); err != nil || report.MemberList.Index >= index {
			return report, err
		}
		ctxtime.Sleep(ctx, reachPoll)
	}
}

// commitAll marks all of a log as committed, and gives its last entry.
// What the member had applied is committed, though etcd saves that only with the next entry.
func commitAll(dir string, applied uint64) (last position, changing bool, err error) {
	extent, err := extentOfLog(dir)
	if err != nil {
		return last, false, err
	}
	log, err := wal.Open(zap.NewNop(), dir, extent.start)
	if err != nil {
		return last, false, err
	}
	defer log.Close()
	_, state, entries, err := log.ReadAll()
	if err != nil {
		return last, false, err
	}
	last = position{Term: extent.last.GetTerm(), Index: extent.last.GetIndex()}
	changing = slices.ContainsFunc(entries, func(e *raftpb.Entry) bool {
		var change raftpb.ConfChange
		return e.GetIndex() > max(applied, state.GetCommit()) && e.GetType() != raftpb.EntryNormal &&
			(proto.Unmarshal(e.GetData(), &change) != nil || change.GetType() != raftpb.ConfChangeAddLearnerNode)
	})
	term := max(state.GetTerm(), extent.last.GetTerm())
	return last, changing, errors.Join(log.Save(&raftpb.HardState{Term: &term, Vote: new(state.GetVote()), Commit: &last.Index}, nil), log.Sync())
}
