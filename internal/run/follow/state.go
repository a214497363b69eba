package follow

// This file keeps what a follower must remember through restarts.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"braid/internal/base/codec"
	"braid/internal/base/durable"
	"braid/internal/base/pki"
	"braid/internal/ledger/tabledb"
)

// stateVersion is that of the state's format (docs/formats.md).
const stateVersion = 1

// A batch has its files in these two folders: those that were there at the first start, and all others.
const foundFolder, newFolder = "found", "new"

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
}

// A stream is the bytes that have been taken from one file, under whatever names it has had, and once decompressed.
type stream struct {
	// File stands for the inode and the time of birth of the file that last had them. Stem is that file's name up to its first dot.
	File uint64 `cbor:"1,keyasint"`
	Stem string `cbor:"2,keyasint"`
	// Stamp is that file's, if it had no more.
	Stamp uint64 `cbor:"3,keyasint,omitempty"`
	Size  int64  `cbor:"4,keyasint"`
	// Sum is the state of a SHA-256 of the bytes. Head and Tail are hashes of the first and the last window of them.
	Sum  []byte `cbor:"5,keyasint"`
	Head uint64 `cbor:"6,keyasint"`
	Tail uint64 `cbor:"7,keyasint"`
	// Closed says that no more rows can follow them, since they are no lines or end within one.
	Closed bool `cbor:"8,keyasint,omitempty"`
	// Lines counts their line breaks. It is zero in a state from before disk format 14.
	Lines int64 `cbor:"10,keyasint,omitempty"`
	// Missing is since when no file has had them.
	Missing time.Time `cbor:"9,keyasint,omitzero"`
}

func (s state) clone() state {
	s.Streams = slices.Clone(s.Streams)
	return s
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
func open(c Config) (f *follower, unlock func(), err error) {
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
	f = &follower{Config: c, now: time.Now, warned: map[string]bool{}, tried: map[string]uint64{}}
	// Closing alone would leave the lock with any child that has been forked and has yet to run its program.
	unlock = func() {
		_ = unix.Flock(int(lock.Fd()), unix.LOCK_UN)
		lock.Close()
	}
	if err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		err = fmt.Errorf("another follower uses %s: %w", c.State, err)
	} else if err = f.read(); err == nil {
		return f, unlock, nil
	}
	unlock()
	return nil, nil, err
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
	body := content[min(len(content), sha256.Size):]
	if sum := sha256.Sum256(body); !bytes.HasPrefix(content, sum[:]) {
		return fmt.Errorf("%s is damaged; if you delete it, braid passes over the files that it loaded whole, and refuses those that it loaded in parts", f.statePath())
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
	f.state = next
	return nil
}
