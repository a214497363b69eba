package chaos

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/ledger/voter"
)

// aftermath checks the promises that are about what lasts.
func (r *run) aftermath(ctx context.Context, draw *rand.Rand) error {
	auditor := &analyst{run: r, name: "auditor", draw: draw}
	for _, step := range []struct {
		name string
		do   func(context.Context, *analyst) error
	}{{"restore copies", r.checkCopies}, {"lose a site", r.loseSite}, {"drop a surplus", r.dropSurplus}, {"expire", r.checkExpiry}, {"clean up", r.checkLeftovers}} {
		began := r.now()
		ctx, cancel := context.WithTimeout(ctx, 2*r.Patience)
		err := step.do(ctx, auditor)
		cancel()
		r.note(Entry{Began: began, Who: "lab", What: step.name, Error: text(err)})
		if err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return nil
}

func (r *run) keptOutputs() (kept []*question) {
	for _, q := range r.kept.Range {
		kept = append(kept, q.(*question))
	}
	return kept
}

// soundCopies reads every disk, and lists the nodes that have each file intact.
func (r *run) soundCopies() map[string][]piece.Node {
	copies := map[string][]piece.Node{}
	for _, n := range r.cluster.Nodes("") {
		paths, _ := n.Stored() // what cannot be read is no copy
		for _, path := range paths {
			bytes, _ := os.ReadFile(path)
			if hash := piece.Hash(sha256.Sum256(bytes)).String(); hash == filepath.Base(path) && !slices.Contains(copies[hash], n.Name) {
				copies[hash] = append(copies[hash], n.Name)
			}
		}
	}
	return copies
}

func bySite(nodes []piece.Node) map[piece.Site]int {
	counts := map[piece.Site]int{}
	for _, n := range nodes {
		counts[n.Site()]++
	}
	return counts
}

// checkCopies waits for input to be on three nodes, and output on two at each of two sites.
func (r *run) checkCopies(ctx context.Context, a *analyst) error {
	var parts []string
	for _, q := range r.keptOutputs() {
		output, err := ask(ctx, a, "output", q.job.Id, (*client.Client).Output)
		if err != nil {
			return err
		}
		for _, part := range output.Parts {
			parts = append(parts, hex.EncodeToString(part.File.Hash))
		}
		if q.manifest != "" {
			parts = append(parts, q.manifest)
		}
	}
	return r.eventually(ctx, func() error {
		copies := r.soundCopies()
		for _, site := range r.sites {
			for _, file := range slices.Concat(r.input[site.Name], r.firstBatch[site.Name]) {
				if bySite(copies[file])[site.Name] < 3 {
					return fmt.Errorf("the split or list %s of %s is only on %v", file, site.Name, copies[file])
				}
			}
		}
		for _, part := range parts {
			sites := 0
			for _, nodes := range bySite(copies[part]) {
				sites += min(nodes/2, 1)
			}
			if sites < 2 {
				return fmt.Errorf("part %s is only on %v", part, copies[part])
			}
		}
		return nil
	})
}

// loseSite kills a site at the moment of a success, and reads every output without it.
func (r *run) loseSite(ctx context.Context, a *analyst) error {
	site := r.sites[a.draw.IntN(len(r.sites))].Name
	q, err := a.submit(ctx)
	if err == nil {
		err = a.finish(ctx, q)
	}
	if err != nil {
		return err
	}
	nodes, began := r.cluster.Nodes(string(site)), r.now()
	defer func() {
		r.broke(cluster.Each(nodes, (*cluster.Node).Restart))
		r.note(Entry{Began: began, Who: "lab", What: "kill-site", Sent: site})
	}()
	if err := cluster.Each(nodes, (*cluster.Node).Kill); err != nil {
		return err
	}
	for _, q := range r.keptOutputs() {
		if err := a.read(ctx, q, q.job.Id); err != nil {
			return fmt.Errorf("job %s, without %s: %w", q.job.Id, site, err)
		}
	}
	return nil
}

// checkLeftovers drops all that the run added, and waits for the disks to show it.
func (r *run) checkLeftovers(ctx context.Context, a *analyst) error {
	drops := []*api.DropRequest{{Subject: &api.DropRequest_Table{Table: "arrivals"}}, {Subject: &api.DropRequest_Table{Table: "diary"}}}
	for _, q := range r.keptOutputs() {
		drops = append(drops, &api.DropRequest{Subject: &api.DropRequest_Output{Output: q.job.Id}})
	}
	for _, request := range drops {
		if err := r.remove(ctx, a.name, request); err != nil {
			return err
		}
	}
	// A query that has recurred may have got slices, and those rightly stay for as long as its input does. They
	// are turned off only afterwards, since that would also clear away one whose drop a node had missed.
	if err := r.eventually(ctx, func() error { return r.checkOnlyListedSlices(ctx) }); err != nil {
		return err
	}
	if _, err := r.cluster.Braid(ctx, r.sites[0].Name, "policy", "--slices", "off"); err != nil {
		return err
	}
	return r.eventually(ctx, func() error { return r.checkDisks(func(piece.Owner) bool { return false }) })
}

// checkDisks demands that the nodes have only the input, and the files of the owners that may stay.
func (r *run) checkDisks(mayStay func(piece.Owner) bool) error {
	for _, n := range r.cluster.Nodes("") {
		paths, err := n.Stored()
		if err != nil {
			return err
		}
		if notes, _ := os.ReadDir(filepath.Join(n.Data, "store", "notes")); len(notes) > 0 {
			return fmt.Errorf("%s still has the labels of %s", n.Name, notes[0].Name())
		}
		for _, path := range paths {
			if !slices.Contains(r.input[n.Name.Site()], filepath.Base(path)) && !mayStay(piece.Owner(filepath.Base(filepath.Dir(path)))) {
				return fmt.Errorf("%s still has %s", n.Name, path[len(n.Data)+1:])
			}
		}
	}
	return nil
}

// checkOnlyListedSlices reads the ledger through a backup, since no call shows slices to a user.
func (r *run) checkOnlyListedSlices(ctx context.Context) error {
	onDisk := map[piece.Owner]bool{}
	if err := r.checkDisks(func(owner piece.Owner) bool { onDisk[owner] = true; return ledger.IsSlice(owner) }); err != nil {
		return err
	}
	saved := filepath.Join(r.cluster.Dir(), "ledger.backup")
	defer os.Remove(saved)
	if _, err := r.cluster.Braid(ctx, r.sites[0].Name, "backup", saved); err != nil {
		return err
	}
	backup, err := os.Open(saved)
	if err != nil {
		return err
	}
	defer backup.Close()
	keys, err := voter.KeysIn(backup, saved+".unpacked")
	for owner := range onDisk {
		if id, _ := tabledb.JobOf(owner); err == nil && !keys["job/slice/"+string(id)] {
			return fmt.Errorf("a node still has files of the slice %s, which the ledger does not list", owner)
		}
	}
	r.note(Entry{Began: r.now(), Who: "lab", What: "count the slices on disk", Got: len(onDisk)})
	return err
}
