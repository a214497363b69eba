package follow

// This file keeps what a follower must remember through restarts.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"braid/internal/base/codec"
	"braid/internal/base/durable"
	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger/tabledb"
)

// stateVersion is that of the state's format (docs/formats.md).
const stateVersion = 1

type state struct {
	// Table is in lower case.
	Table string `cbor:"1,keyasint"`
	// Token makes the batches' paths differ from those of any earlier state in the same folder.
	Token   string    `cbor:"2,keyasint"`
	Created time.Time `cbor:"3,keyasint"`
	// CaughtUp says that a round has been through all the files that were there at the first start.
	CaughtUp bool `cbor:"4,keyasint,omitempty"`
	// Batch numbers the last batch. Its folder is there until it has been loaded.
	Batch   int64    `cbor:"5,keyasint,omitempty"`
	Streams []stream `cbor:"6,keyasint,omitempty"`
	// Loader is the name under which it loads, which no other command has.
	Loader string `cbor:"7,keyasint,omitempty"`
	// Epoch is the site's in which the streams were last compared with what that has.
	Epoch uint64 `cbor:"8,keyasint,omitempty"`
	// Told has the keys of the troubles that the site has heard of. It hears of each once, so that `braid forgo` lasts.
	Told []uint64 `cbor:"9,keyasint,omitempty"`
	// Clock orders its loads. It is the time of the last in nanoseconds, but never goes back.
	Clock int64 `cbor:"11,keyasint,omitempty"`
	// Headers has the streams' headers by their hashes, since most have the same.
	Headers map[uint64][]byte `cbor:"10,keyasint,omitempty"`
}

// A stream is the bytes that have been taken from one file, under whatever names it has had, and once decompressed.
// One from before disk format 16 has only the first ten fields, until a round meets its file.
type stream struct {
	// File stands for the inode and the time of birth of the file that last had them. Stem is that file's name up to its
	// first dot.
	File uint64 `cbor:"1,keyasint"`
	Stem string `cbor:"2,keyasint"`
	// Stamp is that file's, if it had no more.
	Stamp uint64 `cbor:"3,keyasint,omitempty"`
	Size  int64  `cbor:"4,keyasint"`
	// Sum is the state of a SHA-256 of the bytes. Head and Tail are hashes of the first and the last window of them.
	Sum  []byte `cbor:"5,keyasint"`
	Head uint64 `cbor:"6,keyasint"`
	Tail uint64 `cbor:"7,keyasint"`
	// Closed says that they were loaded as a finished file, and do not end with a whole line.
	Closed bool `cbor:"8,keyasint,omitempty"`
	// Lines counts their line breaks. It is zero in a state from before disk format 14.
	Lines int64 `cbor:"10,keyasint,omitempty"`
	// Missing is since when no file has had them.
	Missing time.Time `cbor:"9,keyasint,omitzero"`

	// Path is the real one of the file that last had them, and Origin is the File in which they began.
	Path      string            `cbor:"11,keyasint,omitempty"`
	Partition string            `cbor:"12,keyasint,omitempty"`
	Origin    uint64            `cbor:"13,keyasint,omitempty"`
	Format    fileformat.Format `cbor:"32,keyasint,omitempty"`
	// FirstRow is as in a fingerprint.
	FirstRow uint64 `cbor:"14,keyasint,omitempty"`
	// Live says that a writer had the file open at the last look, and Grown that it has been taken in several parts.
	Live  bool `cbor:"15,keyasint,omitempty"`
	Grown bool `cbor:"16,keyasint,omitempty"`

	// Header is a key of the state's Headers. Borrowed says that the file lacks it, since it was truncated under its
	// writer.
	Header   uint64 `cbor:"17,keyasint,omitempty"`
	Borrowed bool   `cbor:"18,keyasint,omitempty"`
	// Rejected and DoublesQuotes are what the reader of its later lines must know of these.
	Rejected      int64 `cbor:"19,keyasint,omitempty"`
	DoublesQuotes bool  `cbor:"20,keyasint,omitempty"`
	// Fragment is the length of a broken last line beyond Size that has been sent. If it goes on, it is sent again.
	Fragment int64 `cbor:"21,keyasint,omitempty"`

	// ID names it at the site, which has no record of the bytes before Base.
	ID   tabledb.StreamID `cbor:"22,keyasint,omitempty"`
	Base int64            `cbor:"23,keyasint,omitempty"`
	// Began and Sent are the state's Clock when its first part and its last were loaded.
	Began int64 `cbor:"24,keyasint,omitempty"`
	Sent  int64 `cbor:"25,keyasint,omitempty"`
	// BeganAt and SentAt are the table's versions just before those loads.
	BeganAt int64 `cbor:"33,keyasint,omitempty"`
	SentAt  int64 `cbor:"34,keyasint,omitempty"`
	// Found says that the site was left to judge whether it is new.
	Found bool `cbor:"26,keyasint,omitempty"`
	// Adopted is the content of a file that another command has loaded, and that is taken to be its first bytes.
	Adopted piece.ID `cbor:"27,keyasint,omitzero"`
	// Duplicate says that it was passed over, since another stream had the same bytes.
	Duplicate bool `cbor:"28,keyasint,omitempty"`
	// Resend has the parts that the site turns out to lack, and Late those that were loaded out of turn.
	Resend []span `cbor:"29,keyasint,omitempty"`
	Late   []span `cbor:"30,keyasint,omitempty"`
	// Flaw says why the table's rows of it may be wrong, in a way that the follower cannot mend.
	Flaw string `cbor:"31,keyasint,omitempty"`
}

// A span is the bytes of a stream from From up to To.
type span struct {
	From int64 `cbor:"1,keyasint,omitempty"`
	To   int64 `cbor:"2,keyasint,omitempty"`
	// Heals is the content of a copy of them whose rows the site has lost.
	Heals piece.ID `cbor:"3,keyasint,omitzero"`
}

// clone shares each stream's slices, so those are never changed in place.
func (s state) clone() state {
	s.Streams, s.Headers = slices.Clone(s.Streams), maps.Clone(s.Headers)
	return s
}

// placeOf finds a stream in the follower's state. It gives -1 for one that has been forgotten.
func (f *follower) placeOf(id tabledb.StreamID) int {
	if f.places == nil {
		f.places = map[tabledb.StreamID]int{}
		for i, s := range f.state.Streams {
			f.places[s.ID] = i
		}
	}
	if place, isKnown := f.places[id]; isKnown && id != 0 {
		return place
	}
	return -1
}

// DefaultState names the state's folder for a user who has not.
func DefaultState(site, table string, paths []string) (_ string, err error) {
	home := os.Getenv("XDG_STATE_HOME")
	if home == "" {
		if home, err = os.UserHomeDir(); err != nil {
			return "", err
		}
		home = filepath.Join(home, ".local", "state")
	}
	paths = slices.Clone(paths)
	for i := range paths {
		if paths[i], err = filepath.Abs(paths[i]); err != nil {
			return "", err
		}
	}
	name := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", site, strings.ToLower(table), slices.Sorted(slices.Values(paths))))
	return filepath.Join(home, "braid", "follow", fmt.Sprintf("%x", name[:8])), nil
}

// open reads the state, or begins one, and keeps other followers from it.
func open(c Config) (_ *follower, _ func(), err error) {
	if c.State, err = filepath.Abs(c.State); err != nil {
		return nil, nil, err
	}
	if err := durable.MakeFolder(c.State, 0o700); err != nil {
		return nil, nil, fmt.Errorf("make the follower's folder: %w; name another with --state", err)
	}
	lock, err := os.Open(c.State)
	if err != nil {
		return nil, nil, err
	}
	f := newFollower(c)
	// Closing alone would leave the lock with any child that has been forked and has yet to run its program.
	unlock := func() {
		f.reporter.stop()
		f.opened.closeAll()
		_ = unix.Flock(int(lock.Fd()), unix.LOCK_UN)
		lock.Close()
	}
	if err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		err = fmt.Errorf("another follower uses %s: %w", c.State, err)
	} else if err = f.read(); err == nil {
		err = f.takeName()
	}
	if err != nil {
		unlock()
		return nil, nil, err
	}
	f.opened.reopen(f.state.Streams)
	return f, unlock, nil
}

// takeName gives the follower a loader's name to itself, since it pays that name's debts. Another state gives another
// name: it could not know what the follower before it had left undone.
func (f *follower) takeName() error {
	const longestPrefix = 100
	next := f.state.clone()
	prefix := strings.ToValidUTF8(f.Loader[:min(len(f.Loader), longestPrefix)], "")
	next.Loader = cmp.Or(next.Loader, strings.TrimPrefix(prefix+"-follower-"+next.Token, "-"))
	f.Loader = next.Loader
	return f.save(next)
}

func (f *follower) statePath() string { return filepath.Join(f.State, "state") }

func (f *follower) batchFolder(n int64) string {
	return filepath.Join(f.State, fmt.Sprintf("batch-%s-%d", f.state.Token, n))
}

func (f *follower) read() error {
	content, err := os.ReadFile(f.statePath())
	if errors.Is(err, fs.ErrNotExist) {
		return f.save(state{Table: strings.ToLower(f.Table), Token: tabledb.Nonce(), Created: f.now().UTC()})
	} else if err != nil {
		return err
	}
	if info, err := os.Stat(f.statePath()); err == nil {
		f.lastSaved = info.ModTime()
	}
	body := content[min(len(content), sha256.Size):]
	if sum := sha256.Sum256(body); !bytes.HasPrefix(content, sum[:]) {
		return fmt.Errorf("%s is damaged; if you delete its folder, the follower asks the site how far it has each file",
			f.statePath())
	}
	if err := codec.Canonical.UnmarshalStored("a follower's state", stateVersion, body, &f.state); err != nil {
		return err
	}
	if f.state.Table != strings.ToLower(f.Table) {
		return fmt.Errorf("%s is the state of a follower of table %s; give each follower its own --state", f.State, f.state.Table)
	}
	return nil
}

// save writes nothing if nothing has changed.
func (f *follower) save(next state) error {
	if reflect.DeepEqual(next, f.state) {
		return nil
	}
	body, err := codec.Canonical.Marshal(next)
	if err != nil {
		return err
	}
	sum := sha256.Sum256(body)
	if err := pki.WriteSecret(f.statePath(), append(sum[:], body...)); err != nil {
		return err
	}
	f.state, f.places = next, nil
	return nil
}
