package splitlist

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"

	"braid/internal/base/codec"
	"braid/internal/base/piece"
)

// A table has all that is known of some splits but their statistics, field by field.
type table struct {
	Hashes []byte  `cbor:"Hashes"`
	Sizes  []int64 `cbor:"Sizes"`
	Rows   []int64 `cbor:"Rows"`
	// In has each split's place in Partitions.
	Partitions []string `cbor:"Partitions"`
	In         []int    `cbor:"In"`
	// Origins is empty unless some split is of an attached file.
	Origins []*piece.Origin `cbor:"Origins,omitempty"`
	// Homes is empty unless some split has one.
	Homes []uint32 `cbor:"Homes,omitempty"`
	// Schema is that of all the origins that are files of an Iceberg or Delta table, and is left out of each.
	Schema *piece.Schema `cbor:"Schema,omitempty"`

	places map[string]int // of Partitions, while it is built
}

const hashSize = len(piece.Hash{})

func (t *table) add(splits []piece.Split) {
	if t.places == nil {
		t.places = map[string]int{}
	}
	for _, s := range splits {
		place, known := t.places[s.Partition]
		if !known {
			place, t.places[s.Partition] = len(t.Partitions), len(t.Partitions)
			t.Partitions = append(t.Partitions, s.Partition)
		}
		if s.Origin != nil || len(t.Origins) > 0 {
			t.Origins = append(append(t.Origins, make([]*piece.Origin, len(t.Sizes)-len(t.Origins))...), s.Origin.WithSchema(nil))
		}
		if s.Origin != nil && s.Origin.Table != nil {
			schema := s.Origin.Table.Schema
			if t.Schema != nil && t.Schema.Version != schema.Version {
				panic(fmt.Sprintf("one list has splits of the schemas %v and %v", t.Schema.Version, schema.Version))
			}
			t.Schema = schema
		}
		if s.Home != 0 || len(t.Homes) > 0 {
			t.Homes = append(append(t.Homes, make([]uint32, len(t.Sizes)-len(t.Homes))...), s.Home)
		}
		t.Hashes, t.Sizes, t.Rows, t.In = append(t.Hashes, s.Hash[:]...), append(t.Sizes, s.Size), append(t.Rows, s.Rows), append(t.In, place)
	}
}

func (t *table) check() error {
	n := len(t.Sizes)
	if len(t.Hashes) != n*hashSize || len(t.Rows) != n || len(t.In) != n || len(t.Origins) != n && len(t.Origins) != 0 || len(t.Homes) != n && len(t.Homes) != 0 ||
		slices.ContainsFunc(t.In, func(i int) bool { return i < 0 || i >= len(t.Partitions) }) {
		return fmt.Errorf("%w: its fields do not each have %d entries", ErrMalformed, n)
	}
	if t.Schema == nil && slices.ContainsFunc(t.Origins, func(o *piece.Origin) bool { return o != nil && o.Table != nil }) {
		return fmt.Errorf("%w: it has files of a table, and no schema", ErrMalformed)
	}
	return nil
}

func (t *table) splits(from, to int) []piece.Split {
	splits := make([]piece.Split, 0, to-from)
	for i := from; i < to; i++ {
		s := piece.Split{File: piece.File{Hash: piece.Hash(t.Hashes[i*hashSize:]), Size: t.Sizes[i]}, Rows: t.Rows[i], Partition: t.Partitions[t.In[i]]}
		if len(t.Origins) > 0 {
			s.Origin = t.Origins[i].WithSchema(t.Schema)
		}
		if len(t.Homes) > 0 {
			s.Home = t.Homes[i]
		}
		splits = append(splits, s)
	}
	return splits
}

// columns has, by a column's name in lower case, a compressed column value.
type columns map[string][]byte

// A column has a cell for each split, which is nil if the split has no statistics of it.
type column struct {
	Name  string  `cbor:"Name"`
	Cells []*cell `cbor:"Cells"`
}

// A cell leaves out the sketch, which would be most of its bytes. Only a Summary has one.
type cell struct {
	_        struct{} `cbor:",toarray"`
	Min      string   `cbor:"1,keyasint"`
	Max      string   `cbor:"2,keyasint"`
	Nulls    int64    `cbor:"3,keyasint"`
	Distinct int64    `cbor:"4,keyasint"`
	Bytes    int64    `cbor:"5,keyasint"`
	Inexact  bool     `cbor:"6,keyasint"`
}

func encodeColumns(splits []piece.Split) columns {
	all := map[string]*column{}
	for i, split := range splits {
		for _, s := range split.Stats {
			key := strings.ToLower(s.Column)
			if all[key] == nil {
				all[key] = &column{s.Column, make([]*cell, len(splits))}
			}
			all[key].Cells[i] = &cell{Min: s.Min, Max: s.Max, Nulls: s.Nulls, Distinct: s.Distinct, Bytes: s.Bytes, Inexact: s.Inexact}
		}
	}
	encoded := columns{}
	for key, c := range all {
		encoded[key] = compress(c)
	}
	return encoded
}

// fill gives the splits their statistics of the named columns, or of all if that is nil.
func (all columns) fill(splits []piece.Split, names []string) error {
	if names == nil {
		names = slices.Sorted(maps.Keys(all))
	}
	for _, name := range names {
		data, found := all[strings.ToLower(name)]
		if !found {
			continue
		}
		var col column
		if err := decompress(data, &col); err != nil {
			return err
		}
		if len(col.Cells) != len(splits) {
			return fmt.Errorf("%w: column %q has %d entries for %d splits", ErrMalformed, name, len(col.Cells), len(splits))
		}
		for i, c := range col.Cells {
			if c != nil {
				splits[i].Stats = append(splits[i].Stats, piece.Stats{Column: col.Name, Min: c.Min, Max: c.Max, Nulls: c.Nulls, Distinct: c.Distinct, Bytes: c.Bytes, Inexact: c.Inexact})
			}
		}
	}
	return nil
}

// MaxSize bounds a list's file, and what any part of it decodes to. It is an index of some five million splits.
const MaxSize = 256 << 20

// version is that of the format of indexes and pages (docs/formats.md).
const version = 1

var bounded = codec.Canonical.AtMost(MaxSize / hashSize)

type compressors struct {
	compress   *zstd.Encoder
	decompress *zstd.Decoder
}

// compressor is built on first use, since most nodes never read a list.
var compressor = sync.OnceValue(func() compressors {
	const atOnce = 4
	return compressors{
		compress:   must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(atOnce), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<17), zstd.WithEncoderCRC(false))),
		decompress: must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(atOnce), zstd.WithDecoderMaxMemory(MaxSize))),
	}
})

// must is for calls that fail only on a mistake in this package.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func marshal(v any) []byte { return must(bounded.Marshal(v)) }

func unmarshal(data []byte, into any) error {
	err := bounded.UnmarshalStored("a list of splits", version, data, into)
	if err != nil && !errors.Is(err, codec.ErrNewer) {
		return fmt.Errorf("%w: %v", ErrMalformed, err)
	}
	return err
}

func compress(v any) []byte { return compressor().compress.EncodeAll(marshal(v), nil) }

func decompress(data []byte, into any) error {
	plain, err := compressor().decompress.DecodeAll(data, nil)
	if err != nil {
		return fmt.Errorf("%w: %v", ErrMalformed, err)
	}
	return unmarshal(plain, into)
}
