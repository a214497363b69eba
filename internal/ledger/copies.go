package ledger

// This file records which sites hold each file of an output, and is the half of rule 6 that
// lets a site delete a surplus copy.
//
// A site deletes its copy of a kept file only after the ledger lists the site as Unwanted for
// it. That is written by Copies.Drop, which demands two survivors that are named as holders, and
// whose copies no earlier order can delete. The write is a compare-and-swap, so of two keepers that
// each drop the other's survivor, the second is refused.
//
// A site that is Unwanted can be asked to hold the file again, since a small cluster has no other
// to ask. An order to delete cannot be called back, and a paused lead or node may carry it out at any
// later time. So the deletion is fenced at each node (store/surplus.go): it never takes a copy that has
// been made or confirmed since the site was asked again. Whoever relies on such a copy must first read
// the manifest and then have it confirmed, as a drain does. Drop relies on one only if the manifest is still the one
// that was read, since the site could otherwise have been dropped and named again between its confirmation and the write.
//
// Drop also refuses a survivor that is leaving the cluster, and guards the record that would say so. A
// drain writes that record before it counts copies, so it sees every Drop that relies on its site.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

// ErrRead refuses to take away what a job that has not ended may read.
var ErrRead = fmt.Errorf("%w: a job reads the output", core.ErrInvalid)

// Holders says where one file of an output is.
type Holders struct {
	// Sites have synced it, the earliest first.
	Sites []piece.Site `cbor:"1,keyasint"`
	// Former lists every site whose copy has ever been dropped. It only grows.
	Former []piece.Site `cbor:"2,keyasint,omitempty"`
	// Unwanted are those of them that must delete it, as they have not been asked to hold it again.
	Unwanted []piece.Site `cbor:"3,keyasint,omitempty"`
}

// MaySurvive reports whether a site's copy can be one of the two for which another is given up, however the manifest has changed since it was confirmed.
func (h Holders) MaySurvive(site piece.Site) bool {
	return slices.Contains(h.Sites, site) && !slices.Contains(h.Former, site)
}

func withSite(sites []piece.Site, site piece.Site) []piece.Site {
	if slices.Contains(sites, site) {
		return sites
	}
	return append(slices.Clip(sites), site)
}

func withoutSite(sites []piece.Site, site piece.Site) []piece.Site {
	return slices.DeleteFunc(slices.Clone(sites), func(s piece.Site) bool { return s == site })
}

// A Spread counts the files of an output that lie at exactly these sites.
type Spread struct {
	_     struct{}     `was:"array"`
	Sites []piece.Site `cbor:"1,keyasint"`
	Files int          `cbor:"2,keyasint"`
}

// FilesAt counts the output's files that a site should hold.
func (o Output) FilesAt(site piece.Site) (files int) {
	for _, s := range o.Spread {
		if slices.Contains(s.Sites, site) {
			files += s.Files
		}
	}
	return files
}

// summarize sets what an output's record says of where its files are.
func (o *Output) summarize(files []Holders) {
	o.Sites, o.Spread = nil, nil
	for _, h := range files {
		i := slices.IndexFunc(o.Spread, func(s Spread) bool {
			return len(s.Sites) == len(h.Sites) && !slices.ContainsFunc(h.Sites, func(site piece.Site) bool { return !slices.Contains(s.Sites, site) })
		})
		if i < 0 {
			i, o.Spread = len(o.Spread), append(o.Spread, Spread{Sites: slices.Sorted(slices.Values(h.Sites))})
			o.Sites = append(o.Sites, h.Sites...)
		}
		o.Spread[i].Files++
	}
	slices.Sort(o.Sites)
	o.Sites = slices.Compact(o.Sites)
}

// A Copy is one of an output's files, by its place in Contents.Files, at one site.
type Copy struct {
	File int
	Site piece.Site
}

// A Surplus is a copy to give up, with the two sites that have just read theirs from disk.
type Surplus struct {
	Copy
	Survivors [2]piece.Site
	// Read is the output's manifest as it was before they were asked to.
	Read core.Blob
}

// Copies changes where the ledger says that outputs are.
type Copies struct{ l *Ledger }

// Copies goes by this handle.
func (l *Ledger) Copies() Copies { return Copies{l} }

// Expect comes before a file is sent to a site where it is Unwanted, which would delete it on arrival.
func (c Copies) Expect(ctx context.Context, id tabledb.JobID, copies []Copy) error {
	return c.amend(ctx, id, nil, func(files []Holders, _ core.Blob) {
		for _, copy := range copies {
			files[copy.File].Unwanted = withoutSite(files[copy.File].Unwanted, copy.Site)
		}
	})
}

// Add records that sites have synced some files. It passes over a site that is Unwanted by now.
func (c Copies) Add(ctx context.Context, id tabledb.JobID, copies []Copy) error {
	return c.amend(ctx, id, nil, func(files []Holders, _ core.Blob) {
		for _, copy := range copies {
			if h := &files[copy.File]; !slices.Contains(h.Unwanted, copy.Site) {
				h.Sites = withSite(h.Sites, copy.Site)
			}
		}
	})
}

// Drop gives up surplus copies, and their sites then delete them. It passes over one whose
// survivors no longer qualify, and gives ErrInvalid if any survivor is leaving. It gives ErrRead
// while a job reads the output, since that job has fixed the site at which it reads each part.
func (c Copies) Drop(ctx context.Context, id tabledb.JobID, surplus []Surplus) error {
	var survivors []piece.Site
	for _, s := range surplus {
		survivors = withSite(withSite(survivors, s.Survivors[0]), s.Survivors[1])
	}
	return c.amend(ctx, id, survivors, func(files []Holders, manifest core.Blob) {
		for _, s := range surplus {
			h, a, b := &files[s.File], s.Survivors[0], s.Survivors[1]
			survives := func(site piece.Site) bool {
				return h.MaySurvive(site) || s.Read == manifest && slices.Contains(h.Sites, site)
			}
			if a != b && s.Site != a && s.Site != b && survives(a) && survives(b) {
				h.Sites, h.Former, h.Unwanted = withoutSite(h.Sites, s.Site), withSite(h.Former, s.Site), withSite(h.Unwanted, s.Site)
			}
		}
	})
}

// Surplus lists the files of an output that this node's site must not hold, by a read that goes through
// the ledger's leader. It is the second step of store.DeleteSurplus, which is the only way to delete them.
func (c Copies) Surplus(ctx context.Context, id tabledb.JobID) ([]piece.Hash, error) {
	j, err := view(ctx, c.l.current(), func(t *txn) (Job, error) { return t.job(id) })
	if err != nil {
		return nil, err
	}
	all, err := c.Contents(ctx, j)
	return all.surplusAt(c.l.Self.Node().Site()), err
}

// AllKept is Ledger.KeptJobs for whoever must miss no output, as before a node or a site is removed.
// It fails if a record cannot be decoded.
func (c Copies) AllKept(ctx context.Context) ([]Job, error) {
	kept, err := view(ctx, c.l, c.l.kept.read)
	return kept.jobs, cmp.Or(err, kept.unread)
}

// CheckUnread gives ErrRead if Drop would, so that no disks are read in vain.
func (c Copies) CheckUnread(ctx context.Context, id tabledb.JobID) error {
	_, err := view(ctx, c.l.Local(), func(t *txn) (struct{}, error) { return struct{}{}, t.checkUnread(id) })
	return err
}

// amend replaces an output's catalog by one with other holders. A change that takes a copy away names its survivors.
func (c Copies) amend(ctx context.Context, id tabledb.JobID, survivors []piece.Site, change func(files []Holders, manifest core.Blob)) error {
	for {
		read, err := c.l.Job(ctx, id)
		if err != nil {
			return err
		}
		old, read, err := c.l.catalogOf(ctx, read)
		if err != nil {
			return err
		}
		files, next := old.holders(), old
		change(files, read.Output.Manifest)
		if next.setHolders(files); slices.Equal(kv.Encode(next), kv.Encode(old)) {
			return nil
		}
		if err := c.l.ReadBlob(ctx, read.Attempt, read.Output.Manifest, kv.ToRewrite{Into: new(catalog)}); err != nil {
			return err
		}
		next.Version++
		blob, last, err := c.l.Stage(ctx, read.Attempt, next)
		if err != nil {
			return err
		}
		_, err = c.l.change(ctx, id, func(t *txn, j Job) (Job, error) {
			if j.Output.Manifest != read.Output.Manifest || j.Output.Dropped != "" {
				return j, core.ErrChanged
			}
			if err := t.checkStaying(survivors); err != nil {
				return j, err
			}
			if len(survivors) > 0 {
				if err := checkSegmentsUnread(t, j); err != nil {
					return j, err
				}
			}
			if err := t.retireCatalog(j, len(survivors) > 0); err != nil {
				return j, err
			}
			t.Writes = append(t.Writes, last)
			j.Output.Manifest = blob
			j.Output.summarize(files)
			return j, nil
		})
		if !errors.Is(err, core.ErrChanged) {
			return err
		}
	}
}

// checkStaying refuses a site that is draining or removed, and guards against one becoming so.
func (t *txn) checkStaying(sites []piece.Site) error {
	for _, site := range sites {
		if standing, err := t.StandingOf(site); err != nil {
			return err
		} else if standing != mesh.Serving {
			return fmt.Errorf("%w: site %s is leaving, so no copy is given up for its own", core.ErrInvalid, site)
		}
	}
	return nil
}

// retireCatalog deletes the catalog that is being replaced, unless a job has pinned it. Reading the
// key of pins guards it, so a pin that comes first is seen, and one that comes later is refused.
func (t *txn) retireCatalog(j Job, takesAway bool) error {
	var pinned core.Blob
	found, err := t.Get(readPrefix+string(j.ID), &pinned)
	if err == nil && found && takesAway {
		err = t.checkUnread(j.ID)
	}
	if pinned != j.Output.Manifest {
		t.Delete(j.Output.Manifest.Prefix(j.Attempt), clientv3.WithPrefix())
	}
	return err
}

func (t *txn) checkUnread(output tabledb.JobID) error {
	// Every pin leaves this mark (see beginReading). Most outputs have none, and thousands of jobs may be open.
	if marked, err := t.Get(readPrefix+string(output), new(core.Blob)); !marked || err != nil {
		return err
	}
	open, err := t.openJobs(kv.PassOverNone)
	for _, j := range open {
		if slices.ContainsFunc(j.Pin, func(p tabledb.Pin) bool { return p.Reads(output) }) {
			return fmt.Errorf("%w: job %s", ErrRead, j.ID)
		}
	}
	return err
}
