package store

// This file remembers the hashes of files that lie elsewhere and come without one, as those of an Iceberg or Delta table do.
//
// The memory is one sparse file of buckets, so it has a bound and needs no upkeep: a full bucket forgets an entry. It is not
// synced. An entry that is torn or has rotted fails its checksum, and counts as free.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
)

const (
	seenFile = "seen"
	// An entry is the start of an id, the start of a hash, and their checksum.
	seenPart  = 12
	seenEntry = 2*seenPart + 8
	// These give two million entries in 64 MiB. A bucket is one page.
	seenPerBucket, seenBuckets = 128, 1 << 14
)

// Witness notes the hash that a file elsewhere was read with, unless it has one for that id. It reports whether that is another.
func (s *Store) Witness(id piece.ID, hash piece.Hash) (differs bool, err error) {
	_, differs, err = s.compareSeen(id, hash, true)
	return differs, err
}

// Seen reports whether Witness has noted a hash for an id, and whether that is another. It notes nothing.
func (s *Store) Seen(id piece.ID, hash piece.Hash) (known, differs bool, err error) {
	return s.compareSeen(id, hash, false)
}

func (s *Store) compareSeen(id piece.ID, hash piece.Hash, note bool) (known, differs bool, err error) {
	s.seeing.Lock()
	defer s.seeing.Unlock()
	file, err := os.OpenFile(filepath.Join(s.dir, seenFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return false, false, fmt.Errorf("note a file's hash: %w", classify(err))
	}
	defer file.Close()
	var bucket [seenPerBucket * seenEntry]byte
	start := int64(xxh3.Hash(id[:]) % seenBuckets * uint64(len(bucket)))
	if _, err := file.ReadAt(bucket[:], start); err != nil && !errors.Is(err, io.EOF) {
		return false, false, fmt.Errorf("look up a file's hash: %w", err)
	}
	entry := append(bytes.Clone(id[:seenPart]), hash[:seenPart]...)
	entry = binary.BigEndian.AppendUint64(entry, xxh3.Hash(entry))
	free := rand.IntN(seenPerBucket)
	for i := range seenPerBucket {
		switch old := bucket[i*seenEntry:][:seenEntry]; {
		case binary.BigEndian.Uint64(old[2*seenPart:]) != xxh3.Hash(old[:2*seenPart]):
			free = i
		case bytes.Equal(old[:seenPart], entry[:seenPart]):
			return true, !bytes.Equal(old, entry), nil
		}
	}
	if !note {
		return false, false, nil
	}
	if _, err := file.WriteAt(entry, start+int64(free*seenEntry)); err != nil {
		return false, false, fmt.Errorf("note a file's hash: %w", classify(err))
	}
	return false, false, nil
}
