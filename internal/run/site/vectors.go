package site

// This file fetches the deletion vectors of the segments that a site reads. A large one is in the parts of the statement that made it.
// Those mostly lie at the same sites as the segment, and a node that holds one turns it into bitmaps, so few bytes cross a link.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/mesh"
)

const (
	// MostInlineBytes bounds the bitmaps that one statement puts into the ledger, which sends them to every member.
	MostInlineBytes = 4 << 10
	// cachedBitmapBytes hold over a hundred million scattered rows.
	cachedBitmapBytes = 256 << 20
)

// Vectors is safe for concurrent use.
type Vectors struct {
	mesh  *mesh.Mesh
	book  *ledger.Ledger
	cache bitmapCache
}

// NewVectors is for one node.
func NewVectors(m *mesh.Mesh, book *ledger.Ledger) *Vectors {
	v := &Vectors{mesh: m, book: book}
	v.cache.parts, _ = simplelru.NewLRU(math.MaxInt, func(_ piece.Hash, gone []piece.DeadRows) { v.cache.bytes -= bitmapBytes(gone) }) // fails only for a size below 1
	return v
}

// Resolve gives some segments the masks that a task needs: with their bitmaps and, for a scan that is numbered, their places.
func (v *Vectors) Resolve(ctx context.Context, segments []piece.Split, numbered bool) error {
	deletes, err := v.fetch(ctx, segments)
	if err != nil {
		return fmt.Errorf("read the list of its deleted rows: %w", err)
	}
	for i, segment := range segments {
		var mask piece.Mask
		if segment.Mask != nil {
			mask = *segment.Mask
		}
		if mask.Bitmap, err = deletes.union(mask); err != nil {
			return err
		}
		if mask.Vectors, mask.Numbered = nil, numbered; numbered {
			mask.Place = segment.Place
		}
		segments[i].Mask = mask.OrNil()
	}
	return nil
}

// fetched has what some parts delete, by their owners and indexes.
type fetched map[piece.Owner][][]piece.DeadRows

func (v *Vectors) fetch(ctx context.Context, segments []piece.Split) (fetched, error) {
	wanted := map[piece.Owner]*roaring.Bitmap{}
	for _, segment := range segments {
		for i := 0; segment.Mask != nil && i < len(segment.Mask.Vectors); i++ {
			if vector := segment.Mask.Vectors[i]; vector.Bitmap == nil {
				if wanted[vector.Owner] == nil {
					wanted[vector.Owner] = roaring.New()
				}
				wanted[vector.Owner].AddRange(uint64(vector.First), uint64(vector.Last)+1)
			}
		}
	}
	all := fetched{}
	var fetching errgroup.Group
	fetching.SetLimit(fetches)
	for owner, indexes := range wanted {
		parts, err := v.book.Copies().PartsOf(ctx, owner)
		if err != nil {
			_ = fetching.Wait() // this error says enough
			return nil, err
		}
		deletes := make([][]piece.DeadRows, len(parts))
		all[owner] = deletes
		for i, part := range parts {
			if indexes.ContainsInt(i) && part.Rows > 0 {
				fetching.Go(func() (err error) { deletes[i], err = v.deletesOf(ctx, owner, part); return err })
			}
		}
	}
	return all, fetching.Wait()
}

func (v *Vectors) deletesOf(ctx context.Context, owner piece.Owner, part piece.Part) ([]piece.DeadRows, error) {
	if deletes, known := v.cache.get(part.Hash); known {
		return deletes, nil
	}
	census, err := TakeCensus(ctx, v.mesh, owner, part.Sites, kernel.CensusRequest{File: part.File, Deletes: true, OnlyDeletes: true})
	if err == nil {
		v.cache.add(part.Hash, census.Deletes)
	}
	return census.Deletes, err
}

// union gives a mask's Bitmap, and checks it against the ledger's count.
func (f fetched) union(mask piece.Mask) ([]byte, error) {
	if mask.Deleted == 0 {
		return nil, nil
	}
	var bitmaps [][]byte
	for _, vector := range mask.Vectors {
		if vector.Bitmap != nil {
			bitmaps = append(bitmaps, vector.Bitmap)
			continue
		}
		for _, deletes := range f[vector.Owner][vector.First : vector.Last+1] {
			if i, found := slices.BinarySearchFunc(deletes, vector.Place, func(d piece.DeadRows, place int) int { return d.Place - place }); found {
				bitmaps = append(bitmaps, deletes[i].Bitmap)
			}
		}
	}
	return Union(bitmaps, mask.Deleted)
}

// Union merges bitmaps that must have so many rows together.
func Union(bitmaps [][]byte, rows int64) ([]byte, error) {
	all := roaring.New()
	for _, data := range bitmaps {
		one := roaring.New()
		if err := one.UnmarshalBinary(data); err != nil {
			return nil, fmt.Errorf("%w: a deletion vector cannot be read: %w", core.ErrInvalid, err)
		}
		all.Or(one)
	}
	if got := int64(all.GetCardinality()); got != rows {
		return nil, fmt.Errorf("%w: a bug in braid: a segment's deletion vectors have %d rows in place of %d", core.ErrInvalid, got, rows)
	}
	all.RunOptimize()
	return all.ToBytes()
}

// A bitmapCache has what the parts that were used last delete. A part never changes.
type bitmapCache struct {
	mu    sync.Mutex
	parts *simplelru.LRU[piece.Hash, []piece.DeadRows]
	bytes int
}

func (c *bitmapCache) get(part piece.Hash) ([]piece.DeadRows, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.parts.Get(part)
}

func (c *bitmapCache) add(part piece.Hash, counted []piece.DeadRows) {
	var deletes []piece.DeadRows
	for _, d := range counted {
		deletes = append(deletes, piece.DeadRows{Place: d.Place, Bitmap: d.Bitmap})
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.parts.Remove(part)
	c.parts.Add(part, deletes)
	for c.bytes += bitmapBytes(deletes); c.bytes > cachedBitmapBytes; {
		c.parts.RemoveOldest()
	}
}

// bitmapBytes counts something for the part and for each segment too.
func bitmapBytes(deletes []piece.DeadRows) int {
	const overhead = 32
	bytes := overhead
	for _, d := range deletes {
		bytes += overhead + len(d.Bitmap)
	}
	return bytes
}
