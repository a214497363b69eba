package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"

	"braid/internal/base/piece"
)

// A Purpose says who in the lead waits for an answer.
type Purpose uint8

const (
	Lookup Purpose = iota + 1 // the catalog, for a job or a reader
	Audit                     // the Manager, for a listing of whole owners
	Probe                     // the Manager, for what a newcomer has of the backlog
)

// A Question asks a node which synced files it has.
type Question struct {
	Purpose Purpose
	Seq     uint64 `cbor:",omitempty"`
	// Files asks for these, whoever owns them.
	Files []piece.Hash `cbor:",omitempty"`
	// Owners asks for all files of these, which are in order of name.
	Owners []piece.Owner `cbor:",omitempty"`
	// After asks instead for those of every owner whose name comes after it.
	After *piece.Owner `cbor:",omitempty"`
	// Limit, if it is set, ends the answer with the owner that brings it to so many files.
	Limit int `cbor:",omitempty"`
}

// An Answer is true of the moment at which the node sent it.
type Answer struct {
	Purpose Purpose
	Seq     uint64  `cbor:",omitempty"`
	Stocks  []Stock `cbor:",omitempty"`
	// More says that it stops at the limit, and says nothing of the owners after its last.
	More bool `cbor:",omitempty"`
}

// A Stock is files of one owner on one node.
type Stock struct {
	_     struct{} `cbor:",toarray"`
	Owner piece.Owner
	// Packed has each file's hash and size. A walk reads millions, and this way they need no decoding.
	Packed []byte
}

const (
	hashBytes   = len(piece.Hash{})
	packedBytes = hashBytes + 8
)

func (s *Stock) add(f piece.File) {
	s.Packed = binary.BigEndian.AppendUint64(append(s.Packed, f.Hash[:]...), uint64(f.Size))
}

// Files yields the files.
func (s Stock) Files() iter.Seq[piece.File] {
	return func(yield func(piece.File) bool) {
		for rest := s.Packed; len(rest) >= packedBytes; rest = rest[packedBytes:] {
			if !yield(piece.File{Hash: piece.Hash(rest), Size: int64(binary.BigEndian.Uint64(rest[hashBytes:]))}) {
				return
			}
		}
	}
}

// Count is how many files the answer names.
func (a Answer) Count() (files int) {
	for _, s := range a.Stocks {
		files += len(s.Packed) / packedBytes
	}
	return files
}

// Check says why a lead cannot take the answer.
func (a Answer) Check() error {
	if a.More && len(a.Stocks) == 0 {
		return fmt.Errorf("answer %d stops short, and does not say where", a.Seq)
	}
	return nil
}

// An Inventory is one node's synced files. Its zero value is empty.
type Inventory struct {
	sizes  map[piece.Owner]map[piece.Hash]int64
	owners map[piece.Hash][]piece.Owner
	names  []piece.Owner // of the owners, in order; nil when that has to be worked out again
	bytes  int64
}

// Bytes adds up the files, each counted once however many own it.
func (v *Inventory) Bytes() int64 { return v.bytes }

// Add notes a file that an owner holds.
func (v *Inventory) Add(owner piece.Owner, f piece.File) {
	if v.sizes == nil {
		v.sizes, v.owners = map[piece.Owner]map[piece.Hash]int64{}, map[piece.Hash][]piece.Owner{}
	}
	if v.sizes[owner] == nil {
		v.sizes[owner], v.names = map[piece.Hash]int64{}, nil
	}
	if _, known := v.sizes[owner][f.Hash]; known {
		return
	}
	if len(v.owners[f.Hash]) == 0 {
		v.bytes += f.Size
	}
	v.sizes[owner][f.Hash], v.owners[f.Hash] = f.Size, append(v.owners[f.Hash], owner)
}

// Remove forgets a hold, if it is there.
func (v *Inventory) Remove(owner piece.Owner, hash piece.Hash) {
	size, known := v.sizes[owner][hash]
	if !known {
		return
	}
	if delete(v.sizes[owner], hash); len(v.sizes[owner]) == 0 {
		delete(v.sizes, owner)
		v.names = nil
	}
	if v.owners[hash] = slices.DeleteFunc(v.owners[hash], func(o piece.Owner) bool { return o == owner }); len(v.owners[hash]) == 0 {
		delete(v.owners, hash)
		v.bytes -= size
	}
}

// Size returns the size of a file, if the owner holds it.
func (v *Inventory) Size(owner piece.Owner, hash piece.Hash) (size int64, held bool) {
	size, held = v.sizes[owner][hash]
	return size, held
}

// Files lists an owner's files, in order of hash.
func (v *Inventory) Files(owner piece.Owner) []piece.File {
	files := make([]piece.File, 0, len(v.sizes[owner]))
	for hash, size := range v.sizes[owner] {
		files = append(files, piece.File{Hash: hash, Size: size})
	}
	slices.SortFunc(files, func(a, b piece.File) int { return bytes.Compare(a.Hash[:], b.Hash[:]) })
	return files
}

// Answer answers a question.
func (v *Inventory) Answer(q Question) Answer {
	a, owners := Answer{Purpose: q.Purpose, Seq: q.Seq}, q.Owners
	for _, hash := range q.Files {
		for _, owner := range v.owners[hash] {
			if len(a.Stocks) == 0 || a.Stocks[len(a.Stocks)-1].Owner != owner {
				a.Stocks = append(a.Stocks, Stock{Owner: owner})
			}
			a.Stocks[len(a.Stocks)-1].add(piece.File{Hash: hash, Size: v.sizes[owner][hash]})
		}
	}
	if q.After != nil {
		owners = v.ownersAfter(*q.After)
	}
	listed := 0
	for _, owner := range owners {
		if len(v.sizes[owner]) == 0 {
			continue
		}
		if a.More = q.Limit > 0 && listed >= q.Limit; a.More {
			break
		}
		stock := Stock{Owner: owner, Packed: make([]byte, 0, packedBytes*len(v.sizes[owner]))}
		for _, f := range v.Files(owner) {
			stock.add(f)
		}
		a.Stocks, listed = append(a.Stocks, stock), listed+len(v.sizes[owner])
	}
	return a
}

func (v *Inventory) ownersAfter(name piece.Owner) []piece.Owner {
	if v.names == nil {
		v.names = slices.Sorted(maps.Keys(v.sizes))
	}
	at, found := slices.BinarySearch(v.names, name)
	if found {
		at++
	}
	return v.names[at:]
}
