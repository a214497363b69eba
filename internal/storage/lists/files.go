// Package lists stores and fetches the files that the ledger points to: the lists of a load's splits, and of its sources,
// and large manifests.
//
// To the store and the site's lead they are files like any other. They are held for their load or
// job, and are repaired, moved off a draining node and deleted as its splits or parts are.
package lists

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/storage/deal"
	"braid/internal/storage/store"
)

const (
	// A lead that takes longer to say where one file is, is dead or dark.
	locateLimit = 4 * time.Second
	// cacheBytes holds the indexes of three million splits: ninety nights at the largest site.
	cacheBytes = 128 << 20
)

// Locate lists the live nodes of a site that hold each file.
type Locate func(context.Context, *mesh.Mesh, piece.Site, []piece.Hash) ([][]piece.Node, error)

// Files is one node's tabledb.Files.
type Files struct {
	mesh   *mesh.Mesh
	store  *store.Store
	locate Locate
	here   piece.Site
	cache  *cache
	// replacing says that what Put stores takes the place of other files.
	replacing bool
}

// New uses the node's own store as one of the site's.
func New(m *mesh.Mesh, own *store.Store, locate Locate) *Files {
	return &Files{mesh: m, store: own, locate: locate, here: m.Self().Site(), cache: newCache(cacheBytes)}
}

// Replacing gives the handle whose Put excuses no node.
func (f *Files) Replacing() tabledb.Files {
	strict := *f
	strict.replacing = true
	return &strict
}

// Put syncs a file on nodes of this site.
func (f *Files) Put(ctx context.Context, owner piece.Owner, data []byte) error {
	file := piece.File{Hash: sha256.Sum256(data), Size: int64(len(data))}
	hold, put := store.Hold{Owner: owner, File: file, Durable: true}, deal.Split
	if f.replacing {
		put = deal.Replacing
	}
	if _, err := put(ctx, f.mesh, f.store, hold, deal.ListIndex(file.Hash), bytes.NewReader(data)); err != nil {
		return err
	}
	f.cache.add(file.Hash, data) // the commit reads it, perhaps before the lead has heard where it is
	return nil
}

// Get reads a file at a site.
func (f *Files) Get(ctx context.Context, owner piece.Owner, file piece.File, site piece.Site) ([]byte, error) {
	return f.cache.get(ctx, file.Hash, string(site), func(ctx context.Context) ([]byte, error) { return f.read(ctx, owner, file, site) })
}

// GetAnywhere reads a file at this site, or else at its own, or else at any.
func (f *Files) GetAnywhere(ctx context.Context, owner piece.Owner, file piece.File, own piece.Site) ([]byte, error) {
	return f.anywhere(ctx, owner, file, own, f.Get)
}

// ReadAnywhere is GetAnywhere without the cache.
func (f *Files) ReadAnywhere(ctx context.Context, file piece.File, own piece.Site) ([]byte, error) {
	return f.anywhere(ctx, "", file, own, f.read)
}

func (f *Files) anywhere(ctx context.Context, owner piece.Owner, file piece.File, own piece.Site, read func(context.Context, piece.Owner, piece.File, piece.Site) ([]byte, error)) ([]byte, error) {
	why := tabledb.ErrListLost
	rest := slices.DeleteFunc(f.mesh.Sites(), func(s piece.Site) bool { return s == f.here || s == own })
	for _, site := range slices.Compact(append([]piece.Site{f.here, own}, rest...)) {
		data, err := read(ctx, owner, file, site)
		if err == nil || ctx.Err() != nil {
			return data, err
		} else if !errors.Is(err, tabledb.ErrListLost) || errors.Is(err, tabledb.ErrHoldersDown) {
			why = err
		}
	}
	return nil, why
}

// Read is Get without the cache. It ends by itself: every step has a limit, or is given up when it stalls.
func (f *Files) Read(ctx context.Context, file piece.File, site piece.Site) ([]byte, error) {
	return f.read(ctx, "", file, site)
}

// read asks the lead last. To find a file by its hash, that asks every node of the site and waits for the slowest, and a merge reads hundreds of lists.
func (f *Files) read(ctx context.Context, owner piece.Owner, file piece.File, site piece.Site) ([]byte, error) {
	if file.Size < 0 || file.Size > splitlist.MaxSize {
		return nil, fmt.Errorf("%w: it has %d bytes", splitlist.ErrMalformed, file.Size)
	}
	if data, err := f.readOwn(file); err == nil {
		return data, nil
	}
	if owner != "" && site == f.here {
		for _, node := range deal.Likely(f.mesh, owner, deal.ListIndex(file.Hash)) {
			if data, err := f.readAt(ctx, node, file); err == nil {
				return data, nil
			}
		}
	}
	found, err := f.holders(ctx, site, file.Hash)
	if err != nil {
		return nil, err
	}
	holders, why := found[0], tabledb.ErrListLost
	if site == f.here && len(f.mesh.Live()) < len(f.mesh.Roster()) {
		why = tabledb.ErrHoldersDown
	}
	for _, i := range rand.Perm(len(holders)) {
		data, err := f.readAt(ctx, holders[i], file)
		if err == nil {
			return data, nil
		} else if !errors.Is(err, store.ErrMissing) && !errors.Is(err, store.ErrCorrupt) {
			why = err
		}
	}
	return nil, why
}

func (f *Files) holders(ctx context.Context, site piece.Site, hashes ...piece.Hash) ([][]piece.Node, error) {
	if site != f.here && !f.mesh.Reachable(site) {
		return nil, fmt.Errorf("site %s: %w", site, mesh.ErrUnreachable)
	}
	ctx, cancel := context.WithTimeout(ctx, locateLimit)
	defer cancel()
	holders, err := f.locate(ctx, f.mesh, site, hashes)
	if err == nil && len(holders) != len(hashes) {
		err = fmt.Errorf("the lead of %s answered for %d files of %d", site, len(holders), len(hashes))
	}
	return holders, err
}

func (f *Files) readOwn(file piece.File) ([]byte, error) {
	r, err := f.store.Open(file.Hash)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return readWhole(r, file)
}

func (f *Files) readAt(ctx context.Context, node piece.Node, file piece.File) ([]byte, error) {
	ctx, cancel := f.mesh.WhileAlive(ctx, node)
	defer cancel()
	r, err := store.Read(ctx, f.mesh, node, file, 0)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return readWhole(r, file)
}

func readWhole(r io.Reader, file piece.File) ([]byte, error) {
	data := make([]byte, file.Size)
	if _, err := io.ReadFull(r, data); err != nil {
		return nil, fmt.Errorf("read %v: %w", file.Hash, err)
	}
	if sha256.Sum256(data) != file.Hash {
		return nil, fmt.Errorf("read %v: %w", file.Hash, store.ErrCorrupt)
	}
	return data, nil
}
