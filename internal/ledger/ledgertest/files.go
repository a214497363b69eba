package ledgertest

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"sync"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// Disks stand in for the nodes of all sites. A mirrored file goes to one site that no test names.
type Disks struct {
	mu    sync.Mutex
	files map[piece.Site]map[piece.Hash][]byte
	reads int
	short sync.Map // by site
}

// At is a site's tabledb.Files.
func (d *Disks) At(site piece.Site) tabledb.Files { return siteFiles{d, site} }

// Erase loses all the files of a site.
func (d *Disks) Erase(site piece.Site) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.files, site)
}

// Reads counts the calls to get a file so far. There is no cache.
func (d *Disks) Reads() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.reads
}

// MirrorSite has the mirrored files.
const MirrorSite = "mirror"

// FullSite takes no manifest.
const FullSite = "full"

type siteFiles struct {
	*Disks
	site piece.Site
}

func (f siteFiles) Put(_ context.Context, _ piece.Owner, data []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.files == nil {
		f.files = map[piece.Site]map[piece.Hash][]byte{}
	}
	if f.files[f.site] == nil {
		f.files[f.site] = map[piece.Hash][]byte{}
	}
	f.files[f.site][sha256.Sum256(data)] = data
	return nil
}

func (f siteFiles) Replacing() tabledb.Files { return replacingFiles{f} }

// ErrNodeDown is what a site gives for a file that replaces others, while it is a node short.
var ErrNodeDown = errors.New("too few nodes are up")

// SetNodeDown says whether a site is a node short.
func (d *Disks) SetNodeDown(site piece.Site, down bool) { d.short.Store(site, down) }

type replacingFiles struct{ siteFiles }

func (f replacingFiles) Put(ctx context.Context, owner piece.Owner, data []byte) error {
	if down, _ := f.short.Load(f.site); down == true {
		return ErrNodeDown
	}
	return f.siteFiles.Put(ctx, owner, data)
}

func (f siteFiles) Mirror(ctx context.Context, owner piece.Owner, file piece.File) error {
	data, err := f.Get(ctx, owner, file, f.site)
	if err != nil {
		return err
	}
	return f.At(MirrorSite).Put(ctx, owner, data)
}

func (f siteFiles) PutManifest(ctx context.Context, attempt piece.Owner, data []byte, site piece.Site) (piece.Node, error) {
	if site == FullSite {
		return "", errors.New("no node has room")
	}
	return piece.Node(site + "/0"), f.At(site).Put(ctx, attempt, data)
}

func (f siteFiles) Get(_ context.Context, _ piece.Owner, file piece.File, site piece.Site) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.find(file, site)
}

func (f siteFiles) GetAnywhere(_ context.Context, _ piece.Owner, file piece.File, _ piece.Site) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.find(file, slices.Collect(maps.Keys(f.files))...)
}

func (d *Disks) find(file piece.File, sites ...piece.Site) ([]byte, error) {
	d.reads++
	for _, site := range sites {
		if data, found := d.files[site][file.Hash]; found {
			return data, nil
		}
	}
	return nil, tabledb.ErrListLost
}
