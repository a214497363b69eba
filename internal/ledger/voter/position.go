package voter

// This file tells a copy of a member's folder that lacks even one vote or write which the member has acknowledged.
//
// Marks rise with time, so a copy from between two of them has the latest. Therefore each write to the log is followed by a
// second, of the log's position, to the memo's folder. Etcd answers only after both are synced. A log that is behind that
// file is old. A crash between the two leaves the log ahead, which is no fault.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"

	"braid/internal/base/look"
)

// positionFile lies beside MemoFile.
const positionFile = "ledger-position"

// A position says how far a seat's log has come. It only rises, though a new leader may overwrite the log's end.
type position struct {
	Seat MemberID `json:"seat"`
	Term uint64   `json:"term"`
	// Index is that of the last entry from this term, or 0. Entries from earlier terms may yet be overwritten in
	// this one, and its leader takes them for committed only together with an entry of its own.
	Index uint64 `json:"index"`
	// Vote is etcd's id of the member that got this term's vote, or 0.
	Vote uint64 `json:"vote"`
}

func (p position) compare(o position) int {
	return cmp.Or(cmp.Compare(p.Term, o.Term), cmp.Compare(p.Index, o.Index), cmp.Compare(p.Vote, o.Vote))
}

func (p position) String() string {
	return fmt.Sprintf("term %d, entry %d, vote %x", p.Term, p.Index, p.Vote)
}

// after gives the position once the log also has a state and a last entry. Either may be nil.
func (p position) after(state *raftpb.HardState, last *raftpb.Entry) position {
	if term := max(state.GetTerm(), last.GetTerm()); term > p.Term {
		p = position{Seat: p.Seat, Term: term}
	}
	if state.GetTerm() == p.Term {
		p.Vote = state.GetVote()
	}
	if last.GetTerm() == p.Term {
		p.Index = last.GetIndex()
	}
	return p
}

// readPosition gives a log's beginning for a file that is absent, damaged or of another seat. It is checkMemo that tells an earlier seat.
func readPosition(memoDir string, seat MemberID) (p position, err error) {
	sector, err := look.Read(filepath.Join(memoDir, positionFile))
	if json.Unmarshal(contentOfSector(sector), &p) != nil || p.Seat != seat {
		p = position{Seat: seat}
	}
	if err != nil {
		err = fmt.Errorf("%w; %s", err, unreadRemedy)
	}
	return p, err
}

func writePosition(memoDir string, p position) error {
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return writeSector(filepath.Join(memoDir, positionFile), sectorWith(fmt.Appendf(nil, "%-*s", sectorContent, text)))
}

// checkPosition gives errOld if the member's log is behind the noted position.
func (t *tenure) checkPosition() error {
	if t.config.MemoDir == "" {
		return nil
	}
	noted, errNoted := readPosition(t.config.MemoDir, t.seat)
	found, errFound := positionOfLog(logIn(t.config.Dir), t.seat)
	if err := errors.Join(errNoted, errFound); err != nil || found == noted {
		return err
	}
	if found.compare(noted) < 0 {
		return fmt.Errorf("%w: its log ends at %v, and %s has %v", errOld, found, filepath.Join(t.config.MemoDir, positionFile), noted)
	}
	// Etcd will acknowledge what it finds in the log without writing it again, and a process that was killed may not have synced it.
	if err := syncTree(logIn(t.config.Dir)); err != nil {
		return err
	}
	return memoError(writePosition(t.config.MemoDir, found))
}

func positionOfLog(dir string, seat MemberID) (position, error) {
	p := position{Seat: seat}
	if found, err := hasLog(dir); !found {
		return p, err
	}
	if err := catchPanic(func() error {
		extent, err := extentOfLog(dir)
		p = p.after(extent.state, extent.last)
		return err
	}); err != nil {
		return p, fmt.Errorf("read the ledger's log: %w; %s", err, replacedRemedy)
	}
	return p, nil
}

// notePositions puts a notingLog in the place of the log of a server that has not started.
func notePositions(server *etcdserver.EtcdServer, memoDir string, seat MemberID) error {
	noted, err := readPosition(memoDir, seat)
	log := privateField[storage.Storage](server, "r", "storage")
	*log = &notingLog{Storage: *log, memoDir: memoDir, at: noted}
	return err
}

// A notingLog notes its position after each write. Raft sends a vote or an acknowledgement,
// and a leader counts its own, only once Save has returned. One goroutine makes all those calls.
type notingLog struct {
	storage.Storage
	memoDir string
	at      position
}

func (l *notingLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	if err := l.Storage.Save(state, entries); err != nil {
		return err
	}
	next := l.at.after(state, lastOf(entries, nil))
	if next == l.at {
		return nil
	}
	l.at = next
	return memoError(writePosition(l.memoDir, next))
}
