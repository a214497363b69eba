package ledger

// This file stores manifests. Which parts an output has never changes, and takes 50 to 160 bytes a
// part, with about twice that for the driver's account of the groups. Where the parts lie changes with
// each repair, and takes about one byte. The ledger keeps the two apart, in a blob that is called
// the output's catalog. A small manifest is in the catalog, so a small job is published in one round.
// A large one is a file, and the catalog has its hash.
//
// That file is one more of the output's files. It is synced at two sites before the write that names
// it, and is repaired and deleted as the parts are. It is checked against its hash, and
// against the number of files in the catalog, so it is read whole or gives an error.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// inlineUpTo is the most bytes of manifest and final status that a job puts in the ledger, so that a night of 200
// jobs adds at most 1.2 MB. It holds some twenty parts. Jobs of one part were measured at 1 to 2 KB.
const inlineUpTo = 6 << 10

// ErrManifestUnread means that no site that answers has an output's manifest. Sites or nodes that are down may bring it back.
var ErrManifestUnread = errors.New("no copy of its manifest can be read")

// A catalog is what Output.Manifest points to.
type catalog struct {
	// Version counts the amendments, so that no catalog has the hash of an earlier one.
	Version int `cbor:"1,keyasint,omitempty"`
	// Either Manifest is set, or the File that holds it. It names no sites.
	Manifest *piece.Manifest `cbor:"2,keyasint,omitempty"`
	File     piece.File      `cbor:"3,keyasint,omitzero"`
	// Sets are the different holders that the files have, and SetOf has each file's: first the parts', then File's.
	Sets  []Holders `cbor:"4,keyasint"`
	SetOf []int     `cbor:"5,keyasint"`

	witnesses []piece.Node // that have synced File, in a catalog that is yet to be published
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

// newCatalog takes a manifest apart, and sums it up for the job's record. It stores a large one as a
// file. It returns the final status that the ledger is to keep, which for a small one is the Detail.
func (l *Ledger) newCatalog(ctx context.Context, attempt piece.Owner, m piece.Manifest, finalStatus []byte) (c catalog, out Output, _ []byte, err error) {
	m.Parts = slices.Clone(m.Parts)
	files := make([]Holders, len(m.Parts))
	for i, part := range m.Parts {
		files[i].Sites, m.Parts[i].Sites = part.Sites, nil
		out.Rows += part.Rows
		out.Bytes += part.Size
	}
	data, err := kv.EncodeReadable(m)
	if err != nil {
		return c, out, nil, err
	}
	// Every site reads a slice's manifest for each job that uses it, so that is cheapest in the ledger, however large.
	if out.summarize(files); len(data) > inlineUpTo && !IsSlice(attempt) {
		sites, witnesses, err := l.putManifest(ctx, attempt, data, out.Sites)
		if err != nil {
			return c, out, nil, fmt.Errorf("store the manifest of %s: %w", attempt, err)
		}
		c.File, c.witnesses, files = tabledb.FileOf(data), witnesses, append(files, Holders{Sites: sites})
		out.summarize(files)
	} else {
		if len(m.Detail) > 0 {
			finalStatus, m.Detail = m.Detail, nil
		}
		c.Manifest = &m
	}
	c.setHolders(files)
	return c, out, finalStatus, nil
}

// putManifest has two of the sites that hold parts sync the file, or the only one. This node's comes first.
func (l *Ledger) putManifest(ctx context.Context, attempt piece.Owner, data []byte, among []piece.Site) ([]piece.Site, []piece.Node, error) {
	left := make(chan piece.Site, len(among))
	for _, site := range l.nearestFirst(among) {
		left <- site
	}
	close(left)
	sites := make([]piece.Site, min(2, len(among)))
	witnesses := make([]piece.Node, len(sites))
	var putting errgroup.Group
	for i := range sites {
		putting.Go(func() error {
			err := errors.New("no second site could take it")
			for sites[i] = range left {
				if witnesses[i], err = l.Files.PutManifest(ctx, attempt, data, sites[i]); err == nil {
					return nil
				}
				err = fmt.Errorf("at %s: %w", sites[i], err)
			}
			return err
		})
	}
	return sites, witnesses, putting.Wait()
}

func (l *Ledger) nearestFirst(sites []piece.Site) []piece.Site {
	if here := l.Self.Node().Site(); slices.Contains(sites, here) {
		return append([]piece.Site{here}, withoutSite(sites, here)...)
	}
	return sites
}

// fetchManifest reads a catalog's file. The other sites are asked too, as the catalog may be an old one.
func (l *Ledger) fetchManifest(ctx context.Context, c catalog) (m *piece.Manifest, err error) {
	var data []byte
	sites := l.nearestFirst(c.Sets[c.SetOf[len(c.SetOf)-1]].Sites)
	for _, site := range sites {
		if data, err = l.Files.Get(ctx, "", c.File, site); err == nil {
			break
		}
	}
	if err != nil {
		data, err = l.Files.GetAnywhere(ctx, "", c.File, l.Self.Node().Site())
	}
	if err != nil {
		return nil, fmt.Errorf("%w; it was stored at %v (%v)", ErrManifestUnread, sites, err)
	}
	m = new(piece.Manifest)
	return m, kv.Decode(data, m)
}

func (l *Ledger) readCatalog(ctx context.Context, attempt piece.Owner, blob core.Blob) (c catalog, err error) {
	err = l.ReadBlob(ctx, attempt, blob, &c)
	noSet := func(set int) bool { return set < 0 || set >= len(c.Sets) || len(c.Sets[set].Sites) == 0 }
	if err == nil && (len(c.SetOf) == 0 || slices.ContainsFunc(c.SetOf, noSet)) {
		err = fmt.Errorf("the manifest of %s: %w", attempt, kv.ErrCorrupt)
	}
	return c, err
}

// catalogOf reads a job's catalog, or a later one if that has been replaced since the record was
// read. It returns the record that it went by, and gives ErrNotFound if the output was dropped.
func (l *Ledger) catalogOf(ctx context.Context, j Job) (catalog, Job, error) {
	for {
		if j.Life(j.Attempt) != Kept {
			return catalog{}, j, fmt.Errorf("output of job %s (%s): %w", j.ID, cmp.Or(j.Output.Dropped, string(j.State)), core.ErrNotFound)
		}
		c, err := l.readCatalog(ctx, j.Attempt, j.Output.Manifest)
		if !errors.Is(err, core.ErrNotFound) {
			return c, j, err
		}
		later, err := view(ctx, l.current(), func(t *txn) (Job, error) { return t.job(j.ID) })
		if err == nil && later.Output.Manifest == j.Output.Manifest && later.Output.Dropped == "" {
			err = fmt.Errorf("the manifest of job %s is missing: %w", j.ID, kv.ErrCorrupt)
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
	// Files are its parts in order, and then the manifest itself if that is a file. Holders has those of each, and must not be changed.
	Files   []piece.File
	Holders []Holders
}

func (l *Ledger) contents(ctx context.Context, attempt piece.Owner, c catalog) (Contents, error) {
	var extra []piece.File
	if c.Manifest == nil {
		var err error
		if c.Manifest, err = l.fetchManifest(ctx, c); err != nil {
			return Contents{Holders: c.holders()}, fmt.Errorf("the output of %s: %w", attempt, err)
		}
		extra = append(extra, c.File)
	}
	if len(c.Manifest.Parts) == 0 || len(c.Manifest.Parts)+len(extra) != len(c.SetOf) {
		return Contents{}, fmt.Errorf("the manifest of %s: %w", attempt, kv.ErrCorrupt)
	}
	all := Contents{Manifest: *c.Manifest, Holders: c.holders()}
	for i, part := range all.Parts {
		all.Files, all.Parts[i].Sites = append(all.Files, part.File), slices.Clone(all.Holders[i].Sites)
	}
	all.Files = append(all.Files, extra...)
	return all, nil
}

// Contents reads what a finished job's output consists of. It gives ErrNotFound if the output was dropped.
// With ErrManifestUnread it still gives the Holders.
func (c Copies) Contents(ctx context.Context, j Job) (Contents, error) {
	catalog, _, err := c.l.catalogOf(ctx, j)
	if err != nil {
		return Contents{}, err
	}
	all, err := c.l.contents(ctx, j.Attempt, catalog)
	if errors.Is(err, ErrManifestUnread) {
		// A drop deletes the file, and this node may have the catalog in its cache.
		if later, _ := c.l.Local().Job(ctx, j.ID); later.Output.Dropped != "" {
			_, _, err = c.l.catalogOf(ctx, later)
		}
	}
	return all, err
}

// Manifest reads a finished job's manifest. It gives ErrNotFound if the output was dropped.
func (l *Ledger) Manifest(ctx context.Context, j Job) (piece.Manifest, error) {
	all, err := l.Copies().Contents(ctx, j)
	return all.Manifest, err
}

// surplusAt lists the files that a site should delete. A site that is not named for a file keeps
// it all the same, as it may be a new copy that is about to be. Equal parts are one file.
func (c Contents) surplusAt(site piece.Site) (surplus []piece.Hash) {
	kept := map[piece.Hash]bool{}
	for i, file := range c.Files {
		if slices.Contains(c.Holders[i].Unwanted, site) {
			surplus = append(surplus, file.Hash)
		} else {
			kept[file.Hash] = true
		}
	}
	return slices.DeleteFunc(surplus, func(hash piece.Hash) bool { return kept[hash] })
}
