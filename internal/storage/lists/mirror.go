package lists

// This file brings each long list of sources to every site (ledger/source_list.go says why). A commit
// asks all the sites that it can reach, and waits for the first. Each site's lead fetches what its site has missed.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

const (
	mirrorMethod = "lists.Mirror"
	// mirrorLimit allows for the longest list, on a 40 Mbps link that is shared with five more copies of it.
	mirrorLimit = 10 * time.Minute
	lookEvery   = 5 * time.Second
	// recheckAfter is for a list that the site was seen to have. Its lead replaces single
	// copies, so only the loss of all three at once goes unnoticed for so long.
	recheckAfter = 10 * time.Minute
	// The ledger of fewer sites than this does not outlive every site either.
	sitesToOutliveOne = 3
)

type mirrorRequest struct {
	Load piece.Owner
	File piece.File
}

// Mirror returns once another site has synced a file that this one has. In a cluster
// of two, a failure is no error: the other site fetches the file when it can.
func (f *Files) Mirror(ctx context.Context, owner piece.Owner, file piece.File) error {
	others := slices.DeleteFunc(f.mesh.Sites(), func(s piece.Site) bool { return s == f.here || f.mesh.SiteStanding(s) != mesh.Serving })
	needed := len(others)+1 >= sitesToOutliveOne
	others = slices.DeleteFunc(others, func(s piece.Site) bool { return !f.mesh.Reachable(s) })
	if err := f.mirrorAtAny(ctx, others, mirrorRequest{owner, file}); err != nil && needed {
		return err
	}
	return nil
}

func (f *Files) mirrorAtAny(ctx context.Context, others []piece.Site, req mirrorRequest) error {
	if len(others) == 0 {
		return mesh.ErrUnreachable
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, len(others))
	for _, site := range others {
		go func() {
			lead, _ := f.mesh.Lead(site)
			ctx, cancel := f.mesh.WhileAlive(ctx, lead)
			defer cancel()
			_, err := mesh.CallLead[mirrorRequest, struct{}](ctx, f.mesh, site, mirrorMethod, req)
			answers <- err
		}()
	}
	var failures []error
	for range others {
		err := <-answers
		if err == nil {
			return nil
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// A Mirror keeps a site's copies of lists of sources. Two at once do no harm.
type Mirror struct {
	files  *Files
	ledger *ledger.Ledger
}

// NewMirror answers other sites' commits and publications on the node's port.
func NewMirror(files *Files, book *ledger.Ledger) *Mirror {
	m := &Mirror{files, book}
	mesh.Serve(files.mesh, mirrorMethod, m.answer)
	mesh.Serve(files.mesh, manifestMethod, m.takeManifest)
	return m
}

func (m *Mirror) answer(ctx context.Context, req *mirrorRequest) (*struct{}, error) {
	caller := mesh.Caller(ctx).Site()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), mirrorLimit) // the caller leaves when any site has answered
	defer cancel()
	// A load that its site's log has confirmed is not in the ledger yet.
	load, err := m.ledger.Local().Load(ctx, req.Load)
	if err != nil && !errors.Is(err, core.ErrNotFound) {
		return nil, err
	} else if _, isLoad := tabledb.ParseLoad(req.Load); !isLoad || err == nil && load.Site != caller {
		return nil, fmt.Errorf("%s is not a load of site %s", req.Load, caller)
	}
	data, err := m.files.Get(ctx, req.Load, req.File, caller)
	if err != nil {
		return nil, err
	}
	return &struct{}{}, m.files.Put(ctx, req.Load, data)
}

// Run fetches the lists that this site lacks, until the context ends.
func (m *Mirror) Run(ctx context.Context) {
	var seen map[piece.Owner]time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(lookEvery):
		}
		var err error
		if seen, err = m.look(ctx, seen); err != nil && ctx.Err() == nil {
			slog.Warn("copy a load's list of files to this site; will try again", "err", err)
		}
	}
}

// look is given, and returns, when the site was last seen to have each load's list.
func (m *Mirror) look(ctx context.Context, before map[piece.Owner]time.Time) (seen map[piece.Owner]time.Time, err error) {
	tables, err := m.ledger.Local().Tables(ctx)
	if err != nil {
		return before, err
	}
	seen = map[piece.Owner]time.Time{}
	var due []tabledb.Load
	var hashes []piece.Hash
	for _, table := range tables {
		for _, load := range slices.Concat(withListFiles(table.Loads), withListFiles(table.Replaced)) {
			if file, _ := load.Sources.File(); time.Since(before[load.ID]) < recheckAfter {
				seen[load.ID] = before[load.ID]
			} else {
				due, hashes = append(due, load), append(hashes, file.Hash)
			}
		}
	}
	if len(due) == 0 {
		return seen, nil
	}
	holders, err := m.files.holders(ctx, m.files.here, hashes...)
	if err != nil {
		return seen, err
	}
	for i, load := range slices.Backward(due) { // a table's newest are read most
		if len(holders[i]) == 0 {
			if failed := m.fetch(ctx, load); failed != nil {
				err = fmt.Errorf("%s: %w", load.ID, failed) // one that is lost must not hold up the rest
				continue
			}
		}
		seen[load.ID] = time.Now()
	}
	return seen, err
}

// withListFiles leaves out the small loads, whose lists are in the ledger. A table may have hundreds of thousands.
func withListFiles(loads []tabledb.Load) (large []tabledb.Load) {
	for i := range loads {
		if _, isFile := loads[i].Sources.File(); isFile {
			large = append(large, loads[i])
		}
	}
	return large
}

func (m *Mirror) fetch(ctx context.Context, load tabledb.Load) error {
	file, _ := load.Sources.File()
	data, err := m.files.GetAnywhere(ctx, load.ID, file, load.Site)
	if err != nil {
		return err
	}
	return m.files.Put(ctx, load.ID, data)
}
