package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
)

// This file lets unsynced files outlive the process. Their owner attaches notes to them, and the next
// Open holds each noted file again, if it is there and has its size.
//
// Nothing here is synced, so a power cut may leave any mixture: a note without its file, a file without
// its note, a file of the right size and the wrong bytes, a log that ends early or has a hole. A note that
// is read is exactly one that was written for that owner, since its checksum covers the owner's name too.
// A file that is found is no more trusted than one that was kept: it is checked against its hash
// when it is first read (rule 3), and becomes durable only by Link, which reads and syncs it.

// A Note is whatever an owner wants to know of a file after a restart.
type Note struct {
	piece.File
	Text []byte
}

// The files in an owner's folder of notes.
const (
	notesFile = "log"
	memoFile  = "memo"
)

// A record is its length, its checksum and its body. The body of a note is a hash, a size and the text.
const (
	recordHeader = 4 + 8
	noteHeader   = len(piece.Hash{}) + 8
)

func appendRecord(b []byte, owner piece.Owner, body []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(len(body)))
	b = binary.BigEndian.AppendUint64(b, checksum(owner, body))
	return append(b, body...)
}

func checksum(owner piece.Owner, body []byte) uint64 {
	return xxh3.HashSeed(body, xxh3.HashString(string(owner)))
}

// cutRecord splits off the first record, if it is whole.
func cutRecord(b []byte, owner piece.Owner) (body, rest []byte, whole bool) {
	if len(b) < recordHeader || int64(binary.BigEndian.Uint32(b)) > int64(len(b)-recordHeader) {
		return nil, b, false
	}
	end := recordHeader + int(binary.BigEndian.Uint32(b))
	if body = b[recordHeader:end]; binary.BigEndian.Uint64(b[4:]) != checksum(owner, body) {
		return nil, b, false
	}
	return body, b[end:], true
}

func (s *Store) notesPath(owner piece.Owner, name string) string {
	return filepath.Join(s.dir, notesDir, string(owner), name)
}

// writeNotes calls write once the owner has a folder for it.
func (s *Store) writeNotes(owner piece.Owner, write func() error) error {
	if err := (Hold{Owner: owner}).Check(); err != nil {
		return err
	}
	s.noting.Lock()
	defer s.noting.Unlock()
	err := os.MkdirAll(s.notesPath(owner, ""), 0o700)
	if err == nil {
		err = write()
	}
	if err != nil {
		return fmt.Errorf("write notes of %s: %w", owner, classify(err))
	}
	return nil
}

// AddNotes has the next Open hold these files for the owner, unless they have gone by then.
func (s *Store) AddNotes(owner piece.Owner, notes ...Note) error {
	var records []byte
	for _, n := range notes {
		body := binary.BigEndian.AppendUint64(n.Hash[:], uint64(n.Size))
		records = appendRecord(records, owner, append(body, n.Text...))
	}
	return s.writeNotes(owner, func() error {
		log, err := os.OpenFile(s.notesPath(owner, notesFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		written, err := log.Write(records)
		if err != nil { // half a record would hide all later ones
			if info, statErr := log.Stat(); statErr == nil {
				_ = log.Truncate(info.Size() - int64(written))
			}
		}
		return errors.Join(err, log.Close())
	})
}

// SetMemo replaces the one note of an owner that is about no file.
func (s *Store) SetMemo(owner piece.Owner, text []byte) error {
	return s.writeNotes(owner, func() error {
		next := filepath.Join(s.dir, tmpDir, memoFile)
		if err := os.WriteFile(next, appendRecord(nil, owner, text), 0o600); err != nil {
			return errors.Join(err, remove(next))
		}
		return os.Rename(next, s.notesPath(owner, memoFile))
	})
}

// Memo reads an owner's memo, or gives nil if it has no whole one.
func (s *Store) Memo(owner piece.Owner) []byte {
	record, _ := os.ReadFile(s.notesPath(owner, memoFile))
	text, _, _ := cutRecord(record, owner)
	return text
}

// ForgetNotes deletes an owner's notes and its memo. That is not synced either, so they may come back.
func (s *Store) ForgetNotes(owner piece.Owner) error {
	if err := (Hold{Owner: owner}).Check(); err != nil {
		return err
	}
	s.noting.Lock()
	defer s.noting.Unlock()
	return os.RemoveAll(s.notesPath(owner, ""))
}

// TakeNotes hands over what Open found, in the order of writing. It includes the notes of files that have
// gone, and has an entry for every owner with a folder of notes, even if none of them could be read.
func (s *Store) TakeNotes() (found map[piece.Owner][]Note) {
	s.noting.Lock()
	defer s.noting.Unlock()
	found, s.found = s.found, nil
	return found
}

// loadNotes must follow load, so that a file that is kept is not taken for scratch.
func (s *Store) loadNotes() error {
	folders, err := os.ReadDir(filepath.Join(s.dir, notesDir))
	s.found = map[piece.Owner][]Note{}
	for _, folder := range folders {
		owner := piece.Owner(folder.Name())
		s.found[owner] = s.readLog(owner)
		for _, n := range s.found[owner] {
			s.holdAgain(Hold{Owner: owner, File: n.File})
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// readLog cuts the log off at its first bad record, so that what is added next can be read. Notes
// only save work, so one that cannot be read must not keep the node down.
func (s *Store) readLog(owner piece.Owner) (notes []Note) {
	path := s.notesPath(owner, notesFile)
	log, _ := os.ReadFile(path)
	for rest := log; len(rest) > 0; {
		body, after, whole := cutRecord(rest, owner)
		if !whole || len(body) < noteHeader {
			_ = os.Truncate(path, int64(len(log)-len(rest)))
			break
		}
		size := binary.BigEndian.Uint64(body[len(piece.Hash{}):])
		notes, rest = append(notes, Note{piece.File{Hash: piece.Hash(body), Size: int64(size)}, body[noteHeader:]}), after
	}
	return notes
}

func (s *Store) holdAgain(h Hold) {
	defer s.lock(h.Hash)()
	e := s.find(h.Hash)
	if e == nil {
		if info, err := os.Lstat(s.path(h.Hash)); err != nil || !info.Mode().IsRegular() || info.Size() != h.Size {
			return
		}
		e = newEntry(h.File, nil)
	}
	if e.File == h.File {
		s.record(e, h)
	}
}
