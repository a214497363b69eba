// Package origin reads files where they already lie: in an S3-compatible store, Google Cloud Storage or Azure Blob Storage,
// or in a folder that all of a site's nodes share.
//
// It reaches only the places that the node's configuration allows, and gives a
// file's bytes only in the version that is asked for. A location or a file is
// named like "s3://bucket/key" or by its absolute path. No name or error that it
// returns holds a credential.
package origin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
)

var (
	// ErrChanged means that a file is gone, or is no longer the version asked for.
	ErrChanged = errors.New("has changed or vanished since it was listed")
	// ErrNoFolder means that a location itself is not there.
	ErrNoFolder = errors.New("there is no such folder")
	// ErrRefused marks a name that braid will not read, however often it is asked.
	ErrRefused = errors.New("cannot be attached")
	// ErrArchived means that a store lists an object, and gives its bytes only once it has been restored.
	ErrArchived = errors.New("is archived (InvalidObjectState)")
)

// stallLimit ends a listing or a transfer that has stopped without an error.
const stallLimit = time.Minute

var errStalled = fmt.Errorf("nothing came for %v", stallLimit)

// Config says what may be attached at a site. All its nodes should have the same.
type Config struct {
	Folders  []string  `json:"folders,omitempty"`
	Stores   []Store   `json:"stores,omitempty"`
	Catalogs []Catalog `json:"catalogs,omitempty"`
}

// Check names each wrong field. No folder may overlap one of the node's own.
func (c Config) Check(own ...string) error {
	var problems []error
	for i, folder := range c.Folders {
		if !filepath.IsAbs(folder) {
			problems = append(problems, fmt.Errorf("attach.folders[%d]: %q is not an absolute path", i, folder))
			continue
		}
		for _, private := range own {
			if a, b := resolved(folder), resolved(private); within(a, b) || within(b, a) {
				problems = append(problems, fmt.Errorf("attach.folders[%d]: %s overlaps the node's own %s: name a folder apart from it", i, folder, private))
			}
		}
	}
	for i, store := range c.Stores {
		if _, err := store.Open(); err != nil {
			problems = append(problems, fmt.Errorf("attach.stores[%d]: %w", i, err))
		}
	}
	for i, catalog := range c.Catalogs {
		if err := catalog.check(c.Catalogs[:i]); err != nil {
			problems = append(problems, fmt.Errorf("attach.catalogs[%d]: %w", i, err))
		}
	}
	return errors.Join(problems...)
}

// resolved follows the links in as much of a path as exists.
func resolved(name string) string {
	name, _ = filepath.Abs(name)
	if real, err := filepath.EvalSymlinks(name); err == nil || filepath.Dir(name) == name {
		return real
	}
	return filepath.Join(resolved(filepath.Dir(name)), filepath.Base(name))
}

func within(name, top string) bool {
	return name == top || strings.HasPrefix(name, strings.TrimSuffix(top, "/")+"/")
}

// Clean gives a location its one spelling.
func Clean(location string) (string, error) {
	if scheme, rest := cutScheme(location); scheme != "" && path.Clean("/"+rest) != "/" {
		return cleanInStore(scheme, path.Clean("/" + rest)[1:])
	}
	if names := catalogNames(location); len(names) >= 3 && !slices.Contains(names, "") {
		return location, nil
	}
	if !path.IsAbs(location) {
		return "", fmt.Errorf("%q is no location: write s3://BUCKET/PREFIX, a folder's absolute path, or %sCATALOG/NAMESPACE/TABLE", location, catalogScheme)
	}
	return path.Clean(location), nil
}

// A File is one version of a file, as listed.
type File struct {
	Name    string
	Version string
	Size    int64
	// Changed is the time of its last change, in nanoseconds by the storage's own clock.
	Changed int64
	// Inode stays the same while a file is changed in place, which no object in a store is. It is zero where each machine
	// may make up its own. Only List gives it.
	Inode uint64
	// Cold says that a store has it in an archive class. It may have been restored, which a listing does not show.
	Cold bool
}

// ParseVersion gives what a version from List says of its file. That of an object has no size.
func ParseVersion(name, version string) (size int64, inode uint64, hasSize bool) {
	if InStore(name) {
		return 0, xxh3.HashString(version), false
	}
	var changed int64
	fields, _ := fmt.Sscanf(version, "%d@%d"+inodeMark+"%d", &size, &changed, &inode) // the inode may be left out
	return size, inode, fields > 0
}

// A place is one store or folder.
type place interface {
	// list leaves out each file or folder whose own name is hidden.
	list(ctx context.Context, location string, hidden func(string) bool, except exceptions) ([]File, error)
	// read takes the version Latest too.
	read(ctx context.Context, name, version string, to io.Writer) error
	// lookAtOutput gives the time of a folder's marker, or zero, and fails if a job may not have finished the partition.
	lookAtOutput(ctx context.Context, top, partition string) (int64, error)
	// These are for the logs of tables, and refuse none. Stat gives ErrChanged if there is no such file.
	stat(ctx context.Context, name string) (File, error)
	entries(ctx context.Context, location, after string) ([]Entry, error)
	hasLog(ctx context.Context, root string, format tableFormat) (bool, error)
}

// Places are those that one node may read.
type Places struct {
	byTop    map[string]place
	catalogs map[string]*catalogClient
}

// Open reaches nothing yet, so that a store which is down keeps no node down.
func Open(c Config) (*Places, error) {
	p := &Places{map[string]place{}, map[string]*catalogClient{}}
	for _, catalog := range c.Catalogs {
		p.catalogs[catalog.Name] = catalog.open()
	}
	for _, top := range c.Folders {
		p.byTop[path.Clean(top)] = folder(path.Clean(top))
	}
	for _, store := range c.Stores {
		bucket, err := store.Open()
		if err != nil {
			return nil, err
		}
		p.byTop[bucket.top] = bucket
	}
	return p, nil
}

// find takes the narrowest place, which may have credentials of its own.
func (p *Places) find(name string) (found place, err error) {
	var narrowest string
	for top, place := range p.byTop {
		if within(name, top) && len(top) > len(narrowest) {
			narrowest, found = top, place
		}
	}
	if found == nil {
		err = fmt.Errorf("%s is in no store or folder that this node allows; an operator can add it under `attach` in the configuration of the site's nodes", name)
	}
	return found, err
}

// List gives every file below a clean location, but those that are hidden or in a hidden folder.
// It also passes over the folders that have one of the full names in except.
func (p *Places) List(ctx context.Context, location string, hidden func(name string) bool, except ...string) ([]File, error) {
	place, err := p.find(location)
	if err != nil {
		return nil, err
	}
	files, err := listCommitted(ctx, place, location, hidden, exceptionsOf(location, except))
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", location, err)
	}
	for i, f := range files {
		if _, files[i].Inode, _ = ParseVersion(f.Name, f.Version); !utf8.ValidString(f.Name) {
			return nil, fmt.Errorf("%q %w: its name is not UTF-8; rename it", f.Name, ErrRefused)
		}
	}
	return files, nil
}

// Fetch copies one version of a file to a new local path, or gives ErrChanged.
func (p *Places) Fetch(ctx context.Context, name, version, to string) (piece.File, error) {
	place, err := p.find(name)
	if err != nil {
		return piece.File{}, err
	}
	return fetch(ctx, name, to, func(ctx context.Context, w io.Writer) error { return place.read(ctx, name, version, w) })
}

func fetch(ctx context.Context, name, to string, read func(context.Context, io.Writer) error) (piece.File, error) {
	file, err := os.Create(to)
	if err != nil {
		return piece.File{}, err
	}
	sum := sha256.New()
	size, err := transfer(ctx, name, io.MultiWriter(file, sum), read)
	if err = errors.Join(err, file.Close()); err != nil {
		return piece.File{}, err
	}
	return piece.File{Hash: piece.Hash(sum.Sum(nil)), Size: size}, nil
}

// transfer gives up a read that has stalled.
func transfer(ctx context.Context, name string, to io.Writer, read func(context.Context, io.Writer) error) (int64, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	moved := &meter{ctx: ctx, stall: time.AfterFunc(stallLimit, func() { cancel(errStalled) })}
	defer moved.stall.Stop()
	if err := read(ctx, io.MultiWriter(moved, to)); errors.Is(err, ErrChanged) {
		return 0, fmt.Errorf("%s %w", name, ErrChanged)
	} else if errors.Is(err, ErrArchived) {
		return 0, fmt.Errorf("%s %w; restore it in the store", name, ErrArchived)
	} else if err != nil {
		return 0, fmt.Errorf("read %s: %w", name, cmp.Or(context.Cause(ctx), err))
	}
	return moved.bytes, nil
}

// A meter counts a transfer, and stops it when its context ends.
type meter struct {
	ctx   context.Context
	stall *time.Timer
	bytes int64
}

func (m *meter) Write(p []byte) (int, error) {
	m.stall.Reset(stallLimit)
	m.bytes += int64(len(p))
	return len(p), m.ctx.Err()
}
