package membership

// This file makes sure that the environments of Python functions can do without a node or a site that is leaving.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/environment"
	"braid/internal/storage/keep"
)

// environments checks the builds that functions may run in.
type environments struct {
	*Manager
	book *ledger.Ledger
}

func (e environments) named(ctx context.Context) (named []ledger.Build, _ error) {
	builds, err := ledger.Environments{Ledger: e.book}.Live(ctx)
	for _, b := range builds {
		if b.Named {
			named = append(named, b)
		}
	}
	return named, err
}

// claims has the chunks that a leaving node may have read back from the nodes that stay.
func (e environments) claims(ctx context.Context, p parting) (claims []claim, _ error) {
	builds, err := e.named(ctx)
	for _, b := range builds {
		claims = append(claims, claim{fmt.Sprint(b.ID, p.down), b.Key().String(), func(ctx context.Context) ([]string, bool) {
			asking, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			chunks := map[piece.Hash]bool{}
			for _, hash := range b.Hashes() {
				chunks[hash] = true
			}
			files, err := e.mayHave(asking, p, b.ID, chunks)
			if err != nil {
				return nil, false
			}
			return e.readBack(ctx, p, b.ID, files, p.copies(b.ID))
		}})
	}
	return claims, err
}

// short names the builds that too few of the sites which stay have whole. Those sites fetch them by themselves.
func (e environments) short(ctx context.Context, p departure) (names []string, _ error) {
	builds, err := e.named(ctx)
	for _, b := range builds {
		whole := 0
		for i := 0; i < len(p.staying) && whole < p.copies(); i++ {
			if missing, err := environment.Missing(ctx, e.Mesh, p.staying[i], b); err == nil && len(missing) == 0 {
				whole++
			}
		}
		if whole < p.copies() {
			names = append(names, b.Name)
		}
	}
	return names, err
}

// siteClaims has the builds read back at the sites that stay. Such a site drops a bad chunk, and fetches it again by itself.
func (e environments) siteClaims(ctx context.Context, p departure) (claims []claim, _ error) {
	builds, err := e.named(ctx)
	for _, b := range builds {
		check := func(ctx context.Context) (readers []string, holds bool) {
			for i := 0; i < len(p.staying) && len(readers) < p.copies(); i++ {
				if e.isSoundAt(ctx, p.staying[i], b) {
					readers = append(readers, string(p.staying[i]))
				}
			}
			return readers, len(readers) == p.copies()
		}
		claims = append(claims, claim{fmt.Sprint(b.ID, p.copies()), b.Key().String(), check})
	}
	return claims, err
}

func (e environments) isSoundAt(ctx context.Context, at piece.Site, b ledger.Build) bool {
	if at != e.Mesh.Self().Site() && !e.Mesh.Reachable(at) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	sound, _ := keep.Confirm(ctx, e.Mesh, at, b.ID, b.Chunks) // what a site has not confirmed does not count
	return len(tabledb.Except(b.Hashes(), func(hash piece.Hash) bool { return slices.Contains(sound, hash) })) == 0
}
