package keep

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/permit"
	"braid/internal/piece"
)

const (
	// missingFor lets a part's nodes restart before it crosses a link again.
	missingFor = 10 * time.Second
	// Enough to fill long links with small outputs or with one large one.
	outputsAtOnce, partsAtOnce = 8, 16
)

// outputs visits each kept output that has a part at this site.
func (k *Keeper) outputs(ctx context.Context, visit func(ledger.Job, piece.Manifest) error) error {
	l := k.Ledger.Local()
	jobs, err := l.KeptJobs(ctx)
	records := len(jobs)
	for _, j := range jobs {
		if j.Life(j.Attempt) != ledger.Kept || !slices.Contains(j.Output.Sites, k.site) {
			continue
		}
		m, failure := l.Manifest(ctx, j)
		if failure == nil {
			records += len(m.Parts)
			failure = visit(j, m)
		}
		if err == nil && !errors.Is(failure, ledger.ErrNotFound) { // which means dropped meanwhile
			err = failure
		}
	}
	k.records.Store(int64(records))
	return err
}

// audit finds the parts that this site should hold and does not.
func (t *term) audit(ctx context.Context, _ Policy) error {
	// With every node present, as after a site's disks were lost, no restart can bring a part back.
	grace := missingFor
	if !slices.ContainsFunc(t.Mesh.Roster(), func(m mesh.Member) bool { return !m.Alive }) {
		grace = 0
	}
	var missing []piece.Hash
	err := t.outputs(ctx, func(_ ledger.Job, m piece.Manifest) error {
		var hashes []piece.Hash
		for _, part := range m.Parts {
			if slices.Contains(part.Sites, t.site) {
				hashes = append(hashes, part.Hash)
			}
		}
		holders, err := t.Locate(ctx, t.Mesh, t.site, hashes)
		for i, nodes := range holders {
			if len(nodes) == 0 {
				missing = append(missing, hashes[i])
			}
		}
		return err
	})
	now := time.Now()
	t.missing = t.missing.see(now, missing)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lacks = slices.DeleteFunc(missing, func(h piece.Hash) bool { return t.missing.length(now, h) < grace })
	return err
}

// survey asks every site's lead what it lacks.
func (t *term) survey(ctx context.Context, policy Policy) map[piece.Site]peer {
	names := t.Mesh.Sites()
	answers, failures := make([][]piece.Hash, len(names)), make([]error, len(names))
	var asking sync.WaitGroup
	for i, site := range names {
		asking.Go(func() { answers[i], failures[i] = Lacks(ctx, t.Mesh, site) })
	}
	asking.Wait()
	var silent []piece.Site
	for i, site := range names {
		if failures[i] != nil {
			silent = append(silent, site)
		}
	}
	now := time.Now()
	t.silent = t.silent.see(now, silent)
	sites := map[piece.Site]peer{}
	for i, site := range names {
		s := peer{
			linked: site != t.site && t.Mesh.LinkUp(site),
			silent: slices.Contains(silent, site), lost: t.silent.length(now, site) >= policy.DarkSite, lacks: map[piece.Hash]bool{},
		}
		for _, hash := range answers[i] {
			s.lacks[hash] = true
		}
		sites[site] = s
	}
	return sites
}

// mend sends this site's parts to wherever they are needed.
func (t *term) mend(ctx context.Context, policy Policy) error {
	var sites map[piece.Site]peer
	var mending errgroup.Group
	mending.SetLimit(outputsAtOnce)
	err := t.outputs(ctx, func(j ledger.Job, m piece.Manifest) error {
		if sites == nil { // so a site with no output sends nothing over its links
			sites = t.survey(ctx, policy)
		}
		rules := t.Mesh.Rules()
		for name, s := range sites {
			s.serving = rules.Ask(j.Data(), name, permit.Output) == permit.Yes
			sites[name] = s
		}
		if due := repairs(t.site, sites, m); len(due) > 0 {
			mending.Go(func() error { return t.copyParts(ctx, j, due) })
		}
		return nil
	})
	if sites == nil {
		t.silent = nil
	}
	return errors.Join(err, mending.Wait())
}

// copyParts names in the manifest only the copies that have arrived, synced.
func (k *Keeper) copyParts(ctx context.Context, j ledger.Job, due []repair) error {
	var mu sync.Mutex
	copies := map[piece.Hash][]piece.Site{}
	var sending errgroup.Group
	sending.SetLimit(partsAtOnce)
	for _, r := range due {
		sending.Go(func() error {
			if err := k.Ship(ctx, j.Attempt, r.File, r.to); err != nil {
				return fmt.Errorf("copy a part of job %s to %s: %w", j.ID, r.to, err)
			}
			mu.Lock()
			defer mu.Unlock()
			copies[r.Hash] = append(copies[r.Hash], r.to)
			return nil
		})
	}
	err := sending.Wait()
	if len(copies) > 0 {
		slog.Info("copied parts to other sites", "job", j.ID, "parts", len(copies))
		err = errors.Join(err, k.Ledger.AddCopies(ctx, j.ID, copies))
	}
	return err
}
