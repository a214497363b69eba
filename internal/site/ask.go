package site

import (
	"context"
	"fmt"

	"braid/internal/lead"
	"braid/internal/mesh"
	"braid/internal/order"
	"braid/internal/piece"
)

const (
	locateMethod   = "site.Locate"
	overviewMethod = "site.Overview"
)

// A View is a site as its lead sees it.
type View struct {
	Lead   piece.Node
	Nodes  []lead.NodeView
	Absent []piece.Node
	Links  map[piece.Site]order.Link
	// Short counts the synced files that are on too few nodes, and Fresh those of
	// them that running jobs made.
	Short, Fresh int
}

// Locate asks a site's lead which live nodes hold each file.
func Locate(ctx context.Context, m *mesh.Mesh, site piece.Site, files []piece.Hash) ([][]piece.Node, error) {
	return mesh.CallLead[[]piece.Hash, [][]piece.Node](ctx, m, site, locateMethod, files)
}

// Overview asks a site's lead about its nodes and links.
func Overview(ctx context.Context, m *mesh.Mesh, site piece.Site) (View, error) {
	return mesh.CallLead[struct{}, View](ctx, m, site, overviewMethod, struct{}{})
}

func (h *Head) serveQuestions() {
	answer(h, locateMethod, func(l *lead.Lead, files []piece.Hash) [][]piece.Node {
		holders := make([][]piece.Node, len(files))
		for i, hash := range files {
			holders[i] = l.Locate(hash)
		}
		return holders
	})
	answer(h, overviewMethod, func(l *lead.Lead, _ struct{}) View {
		short, fresh := l.Short()
		return View{Lead: h.mesh.Self(), Nodes: l.Nodes(), Absent: l.Absent(), Links: l.Bulletin().Links, Short: short, Fresh: fresh}
	})
}

func answer[Q, A any](h *Head, method string, read func(*lead.Lead, Q) A) {
	mesh.Serve(h.mesh, method, func(_ context.Context, question *Q) (*A, error) {
		t := h.term.Load()
		if t == nil {
			return nil, fmt.Errorf("%s does not lead its site now; ask again", h.mesh.Self())
		}
		<-t.settled
		t.mu.Lock()
		defer t.mu.Unlock()
		return new(read(t.decider, *question)), nil
	})
}
