package tabledb

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
)

// A Source is one input file of a load.
type Source struct {
	_ struct{} `cbor:",toarray"`
	// ID is the loader's name for the file, such as a hash of its path and bytes.
	ID        piece.ID `cbor:"1,keyasint"`
	Partition string   `cbor:"2,keyasint"`
	// Fingerprint is zero for a file that is known only by its ID: an attached one,
	// or one from a loader that sends no more.
	Fingerprint Fingerprint `cbor:"3,keyasint"`
	// Path names the file in errors. It is not stored.
	Path string `cbor:"-"`
}

// A Fingerprint recognises a file that has been moved, recompressed, corrected or
// extended. It holds only hashes, because it is copied to every site.
type Fingerprint struct {
	// Content is a hash of the bytes, after decompression.
	Content piece.ID `cbor:"1,keyasint,omitzero"`
	// Paths has a hash of the file's real path, less any .gz or .zst. Healing adds the path of the copy that it read.
	Paths []uint64 `cbor:"2,keyasint,omitempty"`
	// Name is a hash of its path below its partition's folder, or else of its name, less the extensions.
	Name uint64 `cbor:"3,keyasint,omitempty"`
	// Empty says that it has no rows.
	Empty bool `cbor:"4,keyasint,omitempty"`
	// FirstRow is a hash of its first row. Sample has the SampleRows lowest hashes of its distinct
	// rows, in rising order (a bottom-k MinHash). For Parquet they are of the first rows only.
	FirstRow uint64   `cbor:"5,keyasint,omitempty"`
	Sample   []uint64 `cbor:"6,keyasint,omitempty"`
	// Outline is a hash of the number of rows and of each column's bounds, for Parquet with more rows than are sampled.
	Outline uint64 `cbor:"9,keyasint,omitempty"`
	// Folder is a hash of its folder's real path, if that is one which writers overwrite whole.
	Folder uint64 `cbor:"8,keyasint,omitempty"`
	// RealFolder is the low half of that hash, for a file of any kind. Loads from before disk format 9 lack it.
	RealFolder uint32 `cbor:"18,keyasint,omitempty"`
	// Branch is a hash of the folders of its path that name no partition. It tells north/day=1 from south/day=1. BeginLoad sets it.
	Branch uint32 `cbor:"11,keyasint,omitempty"`
	// MarkedIn is a hash of the nearest folder above an attached file that has a _SUCCESS file.
	MarkedIn uint64 `cbor:"12,keyasint,omitempty"`
	// Markers counts such folders. It is only read from old records, of which those of disk format 3 have no MarkedIn.
	Markers uint8 `cbor:"10,keyasint,omitempty"`
	// Stamp is a hash of the path, size, ctime and inode that the file had when it was found.
	Stamp uint64 `cbor:"13,keyasint,omitempty"`
	// Inode is a hash of a loaded file's inode and modification time, which a rename keeps. Loads from before disk format 10 lack it.
	Inode uint32 `cbor:"19,keyasint,omitempty"`
	// Place is a hash of an attached file's path, and Size is as it was last listed. A loaded text file's Size
	// counts the bytes of its Content. Loads from before disk format 10 lack that.
	Place uint64 `cbor:"14,keyasint,omitempty"`
	Size  int64  `cbor:"15,keyasint,omitempty"`
	// Ahead is the number of the listing that first showed an attached file, if no job had asked for that one.
	Ahead int64 `cbor:"40,keyasint,omitempty"`
	// Member says which load brought it, if that has been merged with others.
	Member *Member `cbor:"41,keyasint,omitempty"`
	// Recurs says that another partition had most of its rows when it was loaded, as one has those of a daily snapshot, and Novel that none had.
	// BeginLoad sets them, for a file of many rows. Loads from before disk format 15 have neither, and so their tables' snapshots need no flag.
	Novel  bool `cbor:"440,keyasint,omitempty"`
	Recurs bool `cbor:"442,keyasint,omitempty"`
	// LastLine is set for a CSV file that has rows.
	LastLine LastLines `cbor:"441,keyasint,omitempty"`
	// Part is set if it is a follower's copy of some of a file. Loads from before disk format 16 lack it.
	Part *Part `cbor:"443,keyasint,omitempty"`
	// Narrower has hashes of the first row without one column, or without its last ones. Only an offer has them.
	Narrower []uint64 `cbor:"-"`
	// Tombstone marks the note of a file that the load replaced. It is none of the load's own.
	Tombstone bool `cbor:"7,keyasint,omitempty"`

	_ struct{} `retired:"16,17"`
}

// SampleRows is enough to tell "mostly the same rows" from "mostly others", and
// costs some 60 bytes for each file.
const SampleRows = 8

// content is equal for files that hold the same bytes, as far as is known.
func (s Source) content() piece.ID {
	if s.Fingerprint.Content == (piece.ID{}) {
		return s.ID
	}
	return s.Fingerprint.Content
}

// SharesRows estimates whether half or more of the smaller file's rows are in the other.
//
// Up to the lower of two samples' highest hashes, both list every row of their file, so they
// can be compared. A file that has grown many times over may leave none of the smaller one's
// rows in that range; it still begins with the same row.
func (f Fingerprint) SharesRows(g Fingerprint) bool {
	limit := min(f.sampledUpTo(), g.sampledUpTo())
	above := func(hash uint64) bool { return hash > limit }
	few, many := slices.DeleteFunc(slices.Clone(f.Sample), above), slices.DeleteFunc(slices.Clone(g.Sample), above)
	if len(few) > len(many) {
		few, many = many, few
	}
	if len(few) == 0 {
		return f.FirstRow != 0 && f.FirstRow == g.FirstRow
	}
	shared := 0
	for _, hash := range few {
		if slices.Contains(many, hash) {
			shared++
		}
	}
	return 2*shared >= len(few)
}

// Overwrites reports whether a file has nothing to do with the last version at its path. Of a few rows, that is not known.
func (f Fingerprint) Overwrites(last Fingerprint) bool {
	return last.Empty || last.Content != (piece.ID{}) && (len(last.Sample) == 0 || f.hasManyRows() && !f.SharesRows(last))
}

const sameOutline = "has as many rows as, and the same least and greatest values as,"

func (f Fingerprint) hasOutlineOf(g Fingerprint) bool {
	return f.Outline != 0 && f.Outline == g.Outline
}

// hasNearlyAllRowsOf reports whether two files have three quarters of their samples in common.
func (f Fingerprint) hasNearlyAllRowsOf(g Fingerprint) bool {
	shared := len(slices.DeleteFunc(slices.Clone(f.Sample), func(hash uint64) bool { return !slices.Contains(g.Sample, hash) }))
	return 4*shared >= 3*SampleRows && f.hasManyRows()
}

// hasManyRows estimates whether a file has over 32 distinct rows. Files with fewer, such as one column of codes, may well be alike by chance.
func (f Fingerprint) hasManyRows() bool {
	const leastRows = 32
	return f.sampledUpTo() < ^uint64(0)/leastRows*SampleRows
}

func (f Fingerprint) sampledUpTo() uint64 {
	if len(f.Sample) < SampleRows {
		return ^uint64(0)
	}
	return f.Sample[len(f.Sample)-1]
}

// mostMarks adds at most 160 bytes to a load's record, which every job reads.
const mostMarks = 32

func (s Source) contentMark() uint32 {
	content := s.content()
	return binary.BigEndian.Uint32(content[:])
}

// marksOf gives the value of Load.Marks. A load of up to 15 files is described in full.
func marksOf(sources []Source) (marks []uint32) {
	for _, s := range sources {
		if s.Fingerprint.Empty {
			continue
		}
		marks = append(marks, s.contentMark())
		for _, path := range s.Fingerprint.Paths {
			marks = append(marks, uint32(path))
		}
	}
	slices.Sort(marks)
	marks = slices.Compact(marks)
	return slices.Clone(marks[:min(len(marks), mostMarks)])
}

// lowest bounds Load.Names.
func lowest(hashes []uint32) []uint32 {
	const most = 8
	hashes = slices.Compact(slices.Sorted(slices.Values(hashes)))
	return slices.Clone(hashes[:min(len(hashes), most)])
}

func namesOf(sources []Source) (names []uint32) {
	for _, s := range sources {
		if s.Fingerprint.Name == 0 {
			names = append(names, s.contentMark())
		} else {
			names = append(names, uint32(xxh3.HashStringSeed(s.Partition, s.Fingerprint.Name)))
		}
	}
	return names
}
