package node

// This file hands the site's log the loaders' notices that disk formats up to 12 kept in the folder outbox while the ledger was out of reach.
//
// A notice was on three nodes, or on all of a smaller site. So a new log waits until fewer than that have not been heard from,
// and each node also hands over its own before it deletes the folder.

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"braid/internal/base/codec"
	"braid/internal/base/ctxtime"
	"braid/internal/base/look"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

const (
	outboxMethod                = "node.Outbox"
	noticeCopies, noticeVersion = 3, 1
	noticesWithin               = 10 * time.Second
)

// A keptNotice is the content of a notice's file, after a line with its checksum.
type keptNotice struct {
	tabledb.Notice
	User          string `cbor:"User"`
	Administrator bool   `cbor:"Administrator"`
}

// An outbox is what an earlier release has left on this node. Mostly there is none.
type outbox struct {
	mesh *mesh.Mesh
	dir  string
}

func (c Config) outbox(m *mesh.Mesh) outbox { return outbox{m, filepath.Join(c.Data, "outbox")} }

func (o outbox) serve() {
	mesh.Serve(o.mesh, outboxMethod, func(ctx context.Context, _ *struct{}) (*[]tabledb.Notice, error) {
		if mesh.Caller(ctx).Site() != o.mesh.Self().Site() {
			return nil, errors.New("loaders' notices stay at their site")
		}
		notices, err := o.read()
		return &notices, err
	})
}

func (o outbox) read() (notices []tabledb.Notice, _ error) {
	paths, err := look.List(o.dir, "load-*")
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read a loader's notice: %w; if that file is lost for good, delete it and repeat the site's failed loads", err)
		}
		var kept keptNotice
		sum, body, _ := strings.Cut(string(content), "\n")
		if sum != fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(body))) || codec.Canonical.UnmarshalStored("a loader's notice", noticeVersion, []byte(body), &kept) != nil {
			slog.Warn("a loader's notice is damaged, and is left to its other copies", "path", path)
			continue
		}
		notices = append(notices, kept.Notice)
	}
	return notices, err
}

// gather reads the notices of the whole site, if this node has been upgraded.
func (o outbox) gather(ctx context.Context) (notices []tabledb.Notice, _ error) {
	if !look.MayExist(o.dir) {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, noticesWithin)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	var failures []error
	roster := o.mesh.Roster()
	for _, member := range roster {
		asking.Go(func() {
			theirs, err := mesh.Call[struct{}, []tabledb.Notice](ctx, o.mesh, member.Node, outboxMethod, &struct{}{})
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, err)
			} else {
				notices = append(notices, *theirs...)
			}
		})
	}
	if asking.Wait(); len(failures) >= min(noticeCopies, max(1, len(roster))) {
		return nil, fmt.Errorf("%d of the site's nodes may keep notices of failed loads, so start or remove them: %w", len(failures), failures[0])
	}
	return notices, nil
}

// empty returns once the folder is gone.
func (o outbox) empty(ctx context.Context, log *sitelog.Log) {
	for look.MayExist(o.dir) {
		notices, err := o.read()
		if err == nil {
			_, _, err = log.Changes(ctx) // which waits for the others' notices, though this node has none
		}
		if err == nil {
			err = log.AnnounceAllKept(ctx, notices)
		}
		if err == nil {
			err = os.RemoveAll(o.dir)
		}
		if err == nil || !ctxtime.Sleep(ctx, noticesWithin) {
			return
		}
		slog.Warn("cannot hand an earlier release's notices of loads to the site's log; will try again", "err", err)
	}
}
