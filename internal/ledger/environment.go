package ledger

// This file keeps the environments of Python functions. Each name is a definition, which points to a build: one list of files, held at every site.
//
// Rule 6 for a build's files. They are kept until the build is marked as ended, and that mark stays. A build is ended once no name points to it
// and no open job calls a function in it. A name is pointed only at a build that it never was, and a job is submitted or reopened only
// if the names that it read are unchanged. So a build that has lost its name and its jobs never has either again.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

const (
	buildOwnerPrefix = "environment-"
	// unnamedFor is how long a build may take to reach the sites before its client is taken for dead.
	unnamedFor = 24 * time.Hour
)

// A Build is one version of an environment.
type Build struct {
	ID    piece.Owner `cbor:"1,keyasint"`
	Name  string      `cbor:"2,keyasint"`
	User  string      `cbor:"3,keyasint,omitempty"`
	Began time.Time   `cbor:"4,keyasint,omitzero"`
	// Python is the version that its packages are for, such as 3.11.
	Python string `cbor:"5,keyasint,omitempty"`
	// Chunks are as package bundle makes them.
	Chunks []piece.File `cbor:"6,keyasint,omitempty"`
	// Site is where it was sent first.
	Site piece.Site `cbor:"9,keyasint,omitempty"`
	// Named says that its name has pointed to it, now or earlier.
	Named bool `cbor:"7,keyasint,omitempty"`
	Ended bool `cbor:"8,keyasint,omitempty"`

	revision int64
}

// Key is that of its name.
func (b Build) Key() ddl.Key { return ddl.KeyOf(ddl.Environment, "", b.Name) }

// Hashes lists its files, each once.
func (b Build) Hashes() (hashes []piece.Hash) {
	for _, chunk := range b.Chunks {
		if !slices.Contains(hashes, chunk.Hash) {
			hashes = append(hashes, chunk.Hash)
		}
	}
	return hashes
}

// Naming has the write of a statement mark the build as named, unless it has ended meanwhile.
func (b Build) Naming() core.Premise {
	b.Named = true
	return core.Premise{Key: buildPrefix + string(b.ID), Revision: b.revision, Sets: b}
}

// IsBuild reports whether an owner of files is a build.
func IsBuild(owner piece.Owner) bool { return strings.HasPrefix(string(owner), buildOwnerPrefix) }

// Environments reads and changes builds. Their names are Definitions.
type Environments struct{ Ledger *Ledger }

// Begin records a build, and gives it an id.
func (es Environments) Begin(ctx context.Context, b Build) (Build, error) {
	b.ID, b.Began = piece.Owner(buildOwnerPrefix+tabledb.Nonce()), es.Ledger.Now()
	return b, es.Ledger.update(ctx, func(t *txn) error {
		found, err := t.Get(buildPrefix+string(b.ID), new(Build))
		if !found {
			t.Put(buildPrefix+string(b.ID), b)
		}
		return err
	})
}

func decodeBuild(stored *mvccpb.KeyValue) (b Build, err error) {
	err = kv.Decode(stored.Value, &b)
	b.revision = stored.ModRevision
	return b, err
}

// Build gives ErrNotFound if there is none, or it has ended.
func (es Environments) Build(ctx context.Context, id piece.Owner) (Build, error) {
	return view(ctx, es.Ledger, func(t *txn) (b Build, _ error) {
		kvs, err := t.Peek(buildPrefix + string(id))
		if err == nil && kvs[0] != nil {
			b, err = decodeBuild(kvs[0])
		}
		if err == nil && (kvs[0] == nil || b.Ended) {
			err = fmt.Errorf("the files of %s: %w", cmp.Or(b.Name, string(id)), core.ErrNotFound)
		}
		return b, err
	})
}

// Live lists the builds that have not ended.
func (es Environments) Live(ctx context.Context) ([]Build, error) {
	return view(ctx, es.Ledger, es.live)
}

func (Environments) live(t *txn) (builds []Build, _ error) {
	kvs, err := t.List(buildPrefix)
	for _, stored := range kvs {
		b, err := decodeBuild(stored)
		if err != nil {
			return nil, err
		} else if !b.Ended {
			builds = append(builds, b)
		}
	}
	return builds, err
}

// Current keeps those of some builds that their names point to.
func (es Environments) Current(ctx context.Context, builds []Build) ([]Build, error) {
	return view(ctx, es.Ledger, func(t *txn) ([]Build, error) { return es.current(t, builds) })
}

func (Environments) current(t *txn, builds []Build) (current []Build, _ error) {
	keys := make([]ddl.Key, len(builds))
	for i, b := range builds {
		keys[i] = b.Key()
	}
	names, err := findDefinitions(t, keys...)
	for i, name := range names {
		if name.Build == string(builds[i].ID) {
			current = append(current, builds[i])
		}
	}
	return current, err
}

// EndIfUnused ends a build that nothing needs any more, and so lets its files be deleted.
func (es Environments) EndIfUnused(ctx context.Context, b Build) error {
	if !b.Named && es.Ledger.Now().Sub(b.Began) < unnamedFor {
		return nil
	}
	return es.Ledger.updateIfDue(ctx, func(t *txn) error {
		var now Build
		if _, err := t.Get(buildPrefix+string(b.ID), &now); err != nil || now.Ended || now.Named != b.Named {
			return err
		}
		if current, err := es.current(t, []Build{b}); err != nil || len(current) > 0 {
			return err
		}
		open, err := t.openJobs(kv.PassOverNone)
		if err == nil && !slices.ContainsFunc(open, func(j Job) bool { return slices.Contains(piece.PythonIn(j.Query()).Environments(), b.ID) }) {
			t.Put(buildPrefix+string(b.ID), Build{ID: b.ID, Name: b.Name, Ended: true})
		}
		return err
	})
}

// fate takes a build for Alive until it ends, so that all its files are kept.
func (es Environments) fate(ctx context.Context, id piece.Owner) (Fate, error) {
	return es.Ledger.viewLife(ctx, func(t *txn, backups *heldBackups) (Life, error) {
		kvs, err := t.Peek(buildPrefix+string(id), backupsKey)
		if err != nil || kvs[0] == nil {
			return Unknown, err
		}
		b, err := decodeBuild(kvs[0])
		if err != nil || !b.Ended {
			return Alive, err
		}
		*backups, err = decodeHeld(kvs[1], t.Revision)
		return Dead, err
	})
}
