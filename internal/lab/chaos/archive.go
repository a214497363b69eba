package chaos

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
)

// The analysts' outputs are replaced within seconds. The archive's are made before the faults and
// outlive them all, so they are copied when a site is dark, and trimmed when it returns.
const (
	archiveSize   = 4
	archiveStream = mistakeStream + 1
)

// wide has a manifest that is too large for the ledger, and so is a file. That is owed to a column's
// name, since the parts that would do it are more data than a run has.
var wide = func() query {
	var name strings.Builder
	for i := range 300 {
		fmt.Fprintf(&name, "%x", sha256.Sum256(fmt.Append(nil, i)))
	}
	return query{sql: fmt.Sprintf("SELECT card, sum(amount) AS c%s FROM payments GROUP BY card", name.String())}
}()

// archive publishes an output under a name of its own, while there is no fault.
func (a *analyst) archive(ctx context.Context, name string, of query) (*question, error) {
	owner := &analyst{run: a.run, name: name, draw: a.draw}
	q, err := owner.submitQuery(ctx, of)
	if err == nil {
		err = owner.finish(ctx, q)
	}
	if err != nil || of.sql != wide.sql {
		return q, err
	}
	output, err := ask(ctx, a, "output", q.job.Id, (*client.Client).Output)
	if err != nil {
		return nil, err
	}
	q.job = output.Job
	return q, a.eventually(ctx, func() error {
		files := a.sitesOf(q)
		for _, part := range output.Parts {
			delete(files, fmt.Sprintf("%x", part.File.Hash))
		}
		if others := slices.Collect(maps.Keys(files)); len(others) != 1 {
			return fmt.Errorf("beside its parts job %s has %v, and should have one manifest", q.job.Id, others)
		} else if q.manifest = others[0]; len(files[q.manifest]) < 2 {
			return fmt.Errorf("the manifest of job %s is only at %v", q.job.Id, files[q.manifest])
		}
		return nil
	})
}

func (a *analyst) fillArchive(ctx context.Context) (kept []*question, err error) {
	for i := range archiveSize {
		q, err := a.archive(ctx, fmt.Sprint("archive-", i), []query{wide, queries[0]}[i%2])
		if err != nil {
			return nil, fmt.Errorf("fill the archive: %w", err)
		}
		kept = append(kept, q)
	}
	return kept, nil
}

// browse reads one of the archive's outputs, whatever is happening to its copies.
func (a *analyst) browse(ctx context.Context, kept []*question) error {
	q := kept[a.draw.IntN(len(kept))]
	if err := a.read(ctx, q, q.job.Id); err != nil {
		return fmt.Errorf("job %s of the archive: %w", q.job.Id, err)
	}
	cluster.Sleep(ctx, time.Second)
	return nil
}

// sitesOf reads the disks, and lists the sites that have each of the files of a job's output.
func (r *run) sitesOf(q *question) map[string][]piece.Site {
	sites := map[string][]piece.Site{}
	for _, n := range r.cluster.Nodes("") {
		paths, _ := filepath.Glob(filepath.Join(n.Data, "store", "kept", q.job.Attempt, "*"))
		for _, path := range paths {
			if file, site := filepath.Base(path), n.Name.Site(); !slices.Contains(sites[file], site) {
				sites[file] = append(sites[file], site)
			}
		}
	}
	return sites
}

// dropSurplus keeps a site with a large manifest's file dark until that output is at two others, and
// then waits for the disks to show each file at exactly two sites again.
func (r *run) dropSurplus(ctx context.Context, a *analyst) error {
	q, err := a.archive(ctx, "surplus", wide)
	if err != nil {
		return err
	}
	var dark piece.Site
	atTwoSites := func() error {
		for file, sites := range r.sitesOf(q) {
			if sites = slices.DeleteFunc(sites, func(s piece.Site) bool { return s == dark }); len(sites) != 2 {
				return fmt.Errorf("file %s of job %s is at %v, with %q dark", file, q.job.Id, sites, dark)
			}
		}
		return nil
	}
	if err := r.eventually(ctx, atTwoSites); err != nil {
		return err
	}
	dark = r.sitesOf(q)[q.manifest][0]
	nodes := r.cluster.Nodes(string(dark))
	if err := cluster.Each(nodes, (*cluster.Node).Kill); err != nil {
		return err
	}
	err = r.eventually(ctx, func() error {
		if status, err := ask(ctx, a, "status", q.job.Id, (*client.Client).Status); err != nil || status.Exposure != "" {
			return fmt.Errorf("%s (%v)", status.GetExposure(), err)
		}
		return atTwoSites()
	})
	r.broke(cluster.Each(nodes, (*cluster.Node).Restart))
	if dark = ""; err == nil {
		err = r.eventually(ctx, atTwoSites)
	}
	if err != nil {
		return err
	}
	return a.read(ctx, q, q.job.Id)
}
