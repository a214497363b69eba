package ledger

// This file stores manifests. Which parts an output has never changes, and takes some 70 bytes
// a part. Where they lie changes with each repair, and takes under one. The ledger keeps the two
// apart, in a blob that is called the output's catalog.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"braid/internal/piece"
)

// A catalog is what Output.Manifest points to.
type catalog struct {
	// Version counts the amendments, so that no catalog has the hash of an earlier one.
	Version int `cbor:"1,keyasint,omitempty"`
	// Manifest names no sites.
	Manifest *piece.Manifest `cbor:"2,keyasint,omitempty"`
	// Sets are the different holders that the files have, and SetOf has each file's.
	Sets  []Holders `cbor:"4,keyasint"`
	SetOf []int     `cbor:"5,keyasint"`
}

func (c *catalog) setHolders(files []Holders) {
	c.Sets, c.SetOf = nil, make([]int, len(files))
	for i, h := range files {
		set := slices.IndexFunc(c.Sets, func(other Holders) bool {
			return slices.Equal(h.Sites, other.Sites) && slices.Equal(h.Former, other.Former) && slices.Equal(h.Unwanted, other.Unwanted)
		})
		if set < 0 {
			set, c.Sets = len(c.Sets), append(c.Sets, h)
		}
		c.SetOf[i] = set
	}
}

func (c catalog) holders() []Holders {
	files := make([]Holders, len(c.SetOf))
	for i, set := range c.SetOf {
		files[i] = c.Sets[set]
	}
	return files
}

// newCatalog takes a manifest apart, and sums it up for the job's record.
func newCatalog(m piece.Manifest) (c catalog, out Output) {
	m.Parts = slices.Clone(m.Parts)
	files := make([]Holders, len(m.Parts))
	for i, part := range m.Parts {
		files[i].Sites, m.Parts[i].Sites = part.Sites, nil
		out.Rows += part.Rows
		out.Bytes += part.Size
	}
	c.Manifest = &m
	c.setHolders(files)
	out.summarize(files)
	return c, out
}

func (l *Ledger) readCatalog(ctx context.Context, attempt piece.Owner, blob Blob) (c catalog, err error) {
	err = l.readBlob(ctx, attempt, blob, &c)
	if err == nil && slices.ContainsFunc(c.SetOf, func(set int) bool { return set < 0 || set >= len(c.Sets) || len(c.Sets[set].Sites) == 0 }) {
		err = fmt.Errorf("the manifest of %s: %w", attempt, errCorrupt)
	}
	return c, err
}

// catalogOf reads a job's catalog, or a later one if that has been replaced since the record was
// read. It returns the record that it went by, and gives ErrNotFound if the output was dropped.
func (l *Ledger) catalogOf(ctx context.Context, j Job) (catalog, Job, error) {
	for {
		if j.Life(j.Attempt) != Kept {
			return catalog{}, j, fmt.Errorf("output of job %s (%s): %w", j.ID, cmp.Or(j.Output.Dropped, string(j.State)), ErrNotFound)
		}
		c, err := l.readCatalog(ctx, j.Attempt, j.Output.Manifest)
		if !errors.Is(err, ErrNotFound) {
			return c, j, err
		}
		current := *l
		current.local = false
		later, err := view(ctx, &current, func(t *txn) (Job, error) { return t.job(j.ID) })
		if err == nil && later.Output.Manifest == j.Output.Manifest && later.Output.Dropped == "" {
			err = fmt.Errorf("the manifest of job %s is missing: %w", j.ID, errCorrupt)
		}
		if err != nil {
			return catalog{}, j, err
		}
		j = later
	}
}

// Contents is all that an output has on disks.
type Contents struct {
	piece.Manifest
	// Files are its parts, in order. Holders has those of each, and must not be changed.
	Files   []piece.File
	Holders []Holders
}

func (l *Ledger) contents(ctx context.Context, attempt piece.Owner, c catalog) (Contents, error) {
	if c.Manifest == nil || len(c.Manifest.Parts) != len(c.SetOf) {
		return Contents{}, fmt.Errorf("the manifest of %s: %w", attempt, errCorrupt)
	}
	all := Contents{Manifest: *c.Manifest, Holders: c.holders()}
	for i, part := range all.Parts {
		all.Files, all.Parts[i].Sites = append(all.Files, part.File), slices.Clone(all.Holders[i].Sites)
	}
	return all, nil
}

// Contents reads what a finished job's output consists of. It gives ErrNotFound if the output was dropped.
func (c Copies) Contents(ctx context.Context, j Job) (Contents, error) {
	catalog, _, err := c.l.catalogOf(ctx, j)
	if err != nil {
		return Contents{}, err
	}
	return c.l.contents(ctx, j.Attempt, catalog)
}

// Manifest reads a finished job's manifest. It gives ErrNotFound if the output was dropped.
func (l *Ledger) Manifest(ctx context.Context, j Job) (piece.Manifest, error) {
	all, err := l.Copies().Contents(ctx, j)
	return all.Manifest, err
}

// keptAt lists the files that a site must not delete. A site that is not named for a file keeps
// it all the same, as it may be a new copy that is about to be. Equal parts are one file.
func (c Contents) keptAt(site piece.Site) map[piece.Hash]bool {
	kept := map[piece.Hash]bool{}
	for i, file := range c.Files {
		if !slices.Contains(c.Holders[i].Unwanted, site) {
			kept[file.Hash] = true
		}
	}
	return kept
}
