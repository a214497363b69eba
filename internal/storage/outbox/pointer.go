package outbox

// All of a notice's nodes may be down while others serve, as when a site's machines boot minutes apart. To wait for any three absent nodes
// would hold every job at a large site. So each other node syncs a pointer to the notice, and speaks for it while it may be on no node that is up.

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/look"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/mesh"
)

const (
	pointMethod, pointerPrefix = "outbox.Point", "pointer-"
	// checkPointersEvery is seldom, since all of a site's nodes ask the same three.
	checkPointersEvery = 2 * time.Second
	// witnesses is how many keepers must lack a notice to show that it was delivered. One alone may have an old or damaged disk.
	witnesses = 2
)

// A pointer says that some nodes keep a notice of a table, which is named in lower case. Its file has a line of nodes, and then the table.
type pointer struct {
	Keepers []piece.Node
	Table   string
}

func (p *pointer) text() string { return strings.Trim(fmt.Sprint(p.Keepers), "[]") + "\n" + p.Table }

// whereabouts lists the keepers that are up, and says whether any is down. One that has been removed is neither.
func (p *pointer) whereabouts(roster []mesh.Member) (up []piece.Node, anyDown bool) {
	for _, member := range roster {
		if keeps := slices.Contains(p.Keepers, member.Node); keeps && member.Alive {
			up = append(up, member.Node)
		} else if keeps {
			anyDown = true
		}
	}
	return up, anyDown
}

// pointers are one node's.
type pointers struct {
	mu     sync.Mutex // is held while a file changes
	byPath map[string]*pointer
}

func (ps *pointers) read(dir string) error {
	ps.byPath = map[string]*pointer{}
	paths, err := look.List(dir, pointerPrefix+"*")
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		nodes, table, _ := strings.Cut(string(text), "\n")
		p := &pointer{Table: table}
		for node := range strings.FieldsSeq(nodes) {
			p.Keepers = append(p.Keepers, piece.Node(node))
		}
		ps.byPath[path] = p
	}
	return err
}

func (ps *pointers) all() map[string]*pointer {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return maps.Clone(ps.byPath)
}

func (ps *pointers) add(dir string, p *pointer) error {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	name := piece.Name(p.text())
	path := filepath.Join(dir, fmt.Sprintf("%s%x", pointerPrefix, name[:]))
	if ps.byPath[path] == nil {
		if err := pki.WriteSecret(path, []byte(p.text())); err != nil {
			return err
		}
	}
	ps.byPath[path] = p
	return nil
}

// drop spares a pointer that has been sent again, for a later notice.
func (ps *pointers) drop(path string, p *pointer) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.byPath[path] == p {
		delete(ps.byPath, path)
		_ = os.Remove(path) // or else it is dropped again after a restart
	}
}

// stranded lists the tables of which a notice may be only on nodes that are down.
func (ps *pointers) stranded(m *mesh.Mesh) (kept backlog) {
	for _, p := range ps.all() {
		if _, anyDown := p.whereabouts(m.Roster()); anyDown {
			kept.Tables = append(kept.Tables, p.Table)
		}
	}
	return kept
}

// point tells the live nodes that do not keep a notice who does.
func (o *Outbox) point(ctx context.Context, p pointer) {
	var telling sync.WaitGroup
	for _, node := range o.mesh.Live() {
		if !slices.Contains(p.Keepers, node) {
			telling.Go(func() { _, _ = call[pointer, bool](ctx, o, node, pointMethod, &p) }) // one that fails is like one that is down
		}
	}
	telling.Wait()
}

// acceptPointer reports whether the pointer may be needed. Only a keeper that has delivered the notice knows that it is not.
func (o *Outbox) acceptPointer(ctx context.Context, p *pointer) (*bool, error) {
	if site := o.mesh.Self().Site(); mesh.Caller(ctx).Site() != site {
		return nil, fmt.Errorf("only nodes of site %s keep its notices", site)
	}
	if slices.Contains(p.Keepers, o.mesh.Self()) {
		if o.mayHaveLost(p.Keepers...) {
			return nil, fmt.Errorf("%s may have lost the notice with an earlier disk", o.mesh.Self())
		}
		return new(!o.hasDelivered(p.Table)), nil
	}
	return new(true), o.pointers.add(o.dir, p)
}

// hasDelivered reports whether this node has delivered a notice of a table since it started, and keeps no other.
func (o *Outbox) hasDelivered(table string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.delivered[table] {
		return false
	}
	for _, pendingNotice := range o.pendingNotices {
		if strings.ToLower(pendingNotice.Table) == table {
			return false
		}
	}
	return true
}

// isDelivered asks keepers that lack a pointer's notice whether that shows its delivery. One that is silent or has a new disk shows nothing.
func (o *Outbox) isDelivered(ctx context.Context, keepers []piece.Node, p *pointer) bool {
	lacking := 0
	for _, keeper := range keepers {
		if needed, err := call[pointer, bool](ctx, o, keeper, pointMethod, p); err == nil {
			if lacking++; !*needed || lacking == witnesses {
				return true
			}
		}
	}
	return false
}

// tendPointers drops each pointer once its notice has been delivered, or none of the keepers that are left has it.
func (o *Outbox) tendPointers(ctx context.Context) {
	for warned := (map[*pointer]bool{}); ctxtime.Sleep(ctx, checkPointersEvery); {
		o.checkPointers(ctx, warned)
	}
}

// checkPointers is one round of tendPointers.
func (o *Outbox) checkPointers(ctx context.Context, warned map[*pointer]bool) {
	answers := map[piece.Node]*backlog{} // all are later than this round's pointers, and leave out the keepers' own, or two could keep each other
	for path, p := range o.pointers.all() {
		up, anyDown := p.whereabouts(o.mesh.Roster())
		mayKeep := func(node piece.Node) bool {
			if _, asked := answers[node]; !asked {
				answers[node], _ = call[bool, backlog](ctx, o, node, listMethod, new(false)) // silence keeps the pointer
			}
			return answers[node] == nil || slices.Contains(answers[node].Tables, p.Table)
		}
		if slices.ContainsFunc(up, mayKeep) {
			continue
		}
		if !anyDown || o.isDelivered(ctx, up, p) {
			o.pointers.drop(path, p)
		} else if !warned[p] {
			warned[p] = true
			absent := slices.DeleteFunc(slices.Clone(p.Keepers), func(node piece.Node) bool { return slices.Contains(up, node) })
			slog.Warn("jobs wait for a load that only absent nodes know of; start one of them, or remove them all and repeat that load", "table", p.Table, "nodes", absent)
		}
	}
}

// nextKeepers lists the live nodes, this one first, and then so that each comes from a rack with the fewest before it.
func nextKeepers(self piece.Node, roster []mesh.Member) []piece.Node {
	inRack, turn, nodes := map[string]int{}, map[piece.Node]int{}, []piece.Node{self}
	if i := slices.IndexFunc(roster, func(m mesh.Member) bool { return m.Node == self }); i >= 0 {
		inRack[roster[i].Rack]++
	}
	for _, member := range roster {
		if member.Alive && member.Node != self {
			inRack[member.Rack]++
			turn[member.Node], nodes = inRack[member.Rack], append(nodes, member.Node)
		}
	}
	slices.SortStableFunc(nodes, func(a, b piece.Node) int { return turn[a] - turn[b] })
	return nodes
}
