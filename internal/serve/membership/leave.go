package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/mesh"
)

// A Name is a node's, or a whole site's.
type Name string

func (n Name) site() piece.Site { return piece.Node(n).Site() }
func (n Name) isSite() bool     { return string(n) == string(n.site()) }

// covers reports whether a node would leave with the name.
func (n Name) covers(node piece.Node) bool { return n == Name(node) || n == Name(node.Site()) }

// A statusChange is the ledger's record of a name's standing.
type statusChange = core.StatusChange

// A glimpse is the ledger as of one read at its leader, which takes a round of consensus. Reads from its book take none, and
// see at least that much. So one that must follow something else, such as a question to a site, needs a new glimpse.
type glimpse struct {
	book          *ledger.Ledger
	statusChanges map[string]statusChange
}

func glimpseOf(ctx context.Context, l *ledger.Ledger) (g glimpse, err error) {
	if g.book, err = ledger.CaughtUp(ctx, l); err == nil {
		g.statusChanges, err = core.NewCollection[statusChange](&g.book.Core, core.StatusChangeCollection).All(ctx)
	}
	return g, err
}

// reconciled gives a glimpse with the later of the ledger's and the mesh's status changes, which both then have.
func reconciled(ctx context.Context, d *Manager) (glimpse, error) {
	g, err := glimpseOf(ctx, d.Ledger)
	if err != nil {
		return g, err
	}
	merged, err := reconcile(ctx, d, g.book)
	if err != nil || !slices.ContainsFunc(merged.StatusChanges, func(c mesh.StatusChange) bool { return c != g.statusChanges[c.Name].StatusChange }) {
		return g, err
	}
	return glimpseOf(ctx, d.Ledger)
}

// lastStatusChange is zero for a name that has none.
func lastStatusChange(ctx context.Context, d *Manager, name Name) (statusChange, error) {
	g, err := reconciled(ctx, d)
	return g.statusChanges[string(name)], err
}

// Drain starts to move everything off a node or a site. A site's input moves
// only if it is given an heir. Drain returns what still stands in the way of
// removal, so call Obstacles until that is nothing.
func (d *Manager) Drain(ctx context.Context, name Name, heir piece.Site) (obstacles []string, err error) {
	g, err := reconciled(ctx, d)
	if err != nil {
		return nil, err
	}
	if d.Mesh.Standing(piece.Node(name)) == mesh.Removed {
		return nil, d.checkNotForced(ctx, name)
	}
	if last := g.statusChanges[string(name)]; last.Standing != mesh.Draining || heir != "" && heir != last.Heir {
		if heir != "" && (!name.isSite() || !slices.Contains(d.otherSites(name.site()), heir)) {
			return nil, refuse("only a site can have an heir, which must be one of %v", d.otherSites(name.site()))
		}
		if err := d.checkDrain(ctx, name); err != nil {
			return nil, err
		}
		if name.isSite() {
			if err := checkRegions(ctx, g.book, departure{name.site(), d.otherSites(name.site())}, heir); err != nil {
				return nil, err
			}
		}
		if err := d.statusChange(ctx, name, mesh.Draining, heir, anyStatusChange); err != nil {
			return nil, err
		}
		return d.Obstacles(ctx, name)
	}
	return g.obstaclesOfDrain(ctx, d, name)
}

// Obstacles says what stands in the way of removing a draining node or site. It fails if the drain has been undone, and never begins one.
func (d *Manager) Obstacles(ctx context.Context, name Name) ([]string, error) {
	g, err := reconciled(ctx, d)
	if err != nil {
		return nil, err
	}
	return g.obstaclesOfDrain(ctx, d, name)
}

func (g glimpse) obstaclesOfDrain(ctx context.Context, d *Manager, name Name) ([]string, error) {
	drained := g.statusChanges[string(name)]
	switch {
	case drained.Standing == mesh.Removed, d.Mesh.Standing(piece.Node(name)) == mesh.Removed:
		return nil, d.checkNotForced(ctx, name)
	case drained.Standing == mesh.Serving:
		return nil, refuse("the drain of %s was undone, and it is back in service; to begin another, run `braid drain %[1]s` again", name)
	}
	found, unread, err := d.obstacles(ctx, g, inquiry{Name: name, StatusChange: drained.Count})
	if len(found)+len(unread) == 0 && err == nil { // as it also seems after a removal by force meanwhile
		err = d.checkNotForced(ctx, name)
	}
	return append(found, unread...), err
}

// checkNotForced keeps a node or a site that was given up from passing for drained.
func (d *Manager) checkNotForced(ctx context.Context, name Name) error {
	all, err := d.statusChanges.All(ctx)
	for _, name := range []string{string(name), string(name.site())} {
		if all[name].Forced {
			return refuse("%s has been removed with --force, so whatever had not been moved off it is lost; see `braid tables` and `braid doctor`", name)
		} else if all[name].Standing == mesh.Removed {
			break
		}
	}
	return err
}

// otherSites lists the sites in service, but for one.
func (d *Manager) otherSites(but piece.Site) []piece.Site {
	return slices.DeleteFunc(d.Mesh.Sites(), func(s piece.Site) bool { return s == but || d.Mesh.SiteStanding(s) != mesh.Serving })
}

// Undrain puts a draining node or site back in service.
func (d *Manager) Undrain(ctx context.Context, name Name) error {
	if last, err := lastStatusChange(ctx, d, name); err != nil {
		return err
	} else if last.Name == "" {
		return refuse("%s has not been drained", name)
	}
	return d.statusChange(ctx, name, mesh.Serving, "", anyStatusChange)
}

// Remove locks a drained node or site out for good. With force it need not
// have been drained, and whatever only it holds is lost. An error with the code Aborted
// means that the copies which stay are still being read back, and core.ErrChanged that there are more to read: call it again.
func (d *Manager) Remove(ctx context.Context, name Name, force bool) error {
	drained, err := lastStatusChange(ctx, d, name)
	if err != nil {
		return err
	}
	standing, since := d.Mesh.Standing(piece.Node(name)), anyStatusChange
	if force {
		since = byForce
	}
	switch {
	case drained.Forgets:
	case max(drained.Standing, standing) == mesh.Removed: // and the tables may not know, as after a restore
		if err := d.checkNoRows(ctx, name); err != nil && !force {
			return err
		}
	case force:
		if err := d.checkForce(ctx, name); err != nil {
			return err
		}
		d.log.hearOut(ctx, name)
	case drained.Standing == mesh.Serving:
		return refuse("%s is not drained: run `braid drain %s` first", name, name)
	default:
		since.statusChange = drained.Count // it may be relied on again if it is put back in service meanwhile
		if since.gain, err = d.Ledger.LastGain(ctx, string(name)); err != nil {
			return err
		}
		g, err := glimpseOf(ctx, d.Ledger) // which has all that the name had gained by then
		if err != nil {
			return err
		}
		switch found, unread, err := d.obstacles(ctx, g, inquiry{name, since.statusChange, true}); {
		case err != nil:
			return err
		case len(found) > 0:
			return refuse("%s cannot go yet: %s", name, strings.Join(found, "; "))
		case len(unread) > 0:
			return connect.NewError(connect.CodeAborted, fmt.Errorf("%s cannot go yet: %s", name, strings.Join(unread, "; ")))
		}
		if err := checkAllEnded(ctx, d.Mesh, name); err != nil {
			return err
		}
	}
	// This write decides, so a removal that is refused has changed no table.
	if err := d.statusChange(ctx, name, mesh.Removed, "", since); err != nil {
		return err
	}
	if !name.isSite() || name.covers(d.Mesh.Self()) { // this node is then locked out, and the other sites' leads do the rest
		return nil
	}
	if err := d.Ledger.ForgetSite(ctx, name.site()); err != nil {
		return fmt.Errorf("%s has been removed, but is still being taken out of the tables: %w", name, err)
	}
	return nil
}

// checkNoRows refuses a site that has rows in any table.
func (d *Manager) checkNoRows(ctx context.Context, name Name) error {
	if !name.isSite() {
		return nil
	}
	stake, err := d.Ledger.StakeOf(ctx, name.site())
	if len(stake.Rows) > 0 {
		return refuse("the ledger still has rows of %v at %s; to give them up, use --force", stake.Rows, name)
	}
	return err
}

// checkDrain refuses a name that is unknown, or the last of its kind.
func (d *Manager) checkDrain(ctx context.Context, name Name) error {
	sites := d.Mesh.Sites()
	if !slices.Contains(sites, name.site()) {
		return refuse("there is no site %s; the sites are %v", name.site(), sites)
	}
	if name.isSite() {
		if len(d.otherSites(name.site())) == 0 {
			return refuse("%s is the last site in service", name)
		}
		return nil
	}
	roster, err := d.roster(ctx, name.site())
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(roster, func(m mesh.Member) bool { return name.covers(m.Node) }) {
		return refuse("there is no node %s; see `braid nodes`", name)
	}
	if !slices.ContainsFunc(roster, func(m mesh.Member) bool { return !name.covers(m.Node) && m.Alive && !m.Draining && m.WideAddr != "" }) {
		return refuse("%s has no other node in service that other sites can reach: join one first, or drain the site", name.site())
	}
	return nil
}

// checkKnown keeps a mistyped name from passing for a lock-out. It needs the
// node's site only if the node did not come by a join.
func (d *Manager) checkKnown(ctx context.Context, name Name) error {
	if _, err := d.joined.Get(ctx, string(name)); !errors.Is(err, core.ErrNotFound) {
		return err
	}
	roster, err := d.roster(ctx, name.site())
	if err == nil && !slices.ContainsFunc(roster, func(m mesh.Member) bool { return name.covers(m.Node) }) {
		return refuse("there is no node %s; see `braid nodes`", name)
	}
	return err
}

// checkForce refuses an unknown name, and the last site. The write itself checks the ledger's quorum.
func (d *Manager) checkForce(ctx context.Context, name Name) error {
	if name.isSite() {
		return d.checkDrain(ctx, name)
	}
	return d.checkKnown(ctx, name)
}

// A basis is what the ledger had before a removal was checked: the Count of the drain's status change, and the name's LastGain.
type basis struct {
	forced       bool
	statusChange uint64
	gain         int64
}

// anyStatusChange stands for whichever was the last, and so does byForce, for a removal.
var anyStatusChange, byForce = basis{}, basis{forced: true}

// statusChange records a standing, and then spreads it. It is refused unless it follows the given status change.
// One that must follow another is a removal. It is also refused if the name has gained an output, or is that of a site with anything in a table.
func (d *Manager) statusChange(ctx context.Context, name Name, standing mesh.Standing, heir piece.Site, follows basis) (err error) {
	next := statusChange{StatusChange: mesh.StatusChange{Name: string(name), Standing: standing}, Began: time.Now().UTC(), Heir: heir, Forgets: name.isSite() && standing == mesh.Removed}
	next.Forced = follows == byForce
	if heir != "" {
		if next.Warrant, err = d.Warrant(ctx, isHeir(name.site(), heir)); err != nil {
			return err
		}
	}
	// After a restore, a node that has not been heard from may know a later count for this name. Going above all names' counts likely beats it.
	var known uint64
	for _, other := range d.Mesh.StatusChanges() {
		known = max(known, other.Count)
	}
	var now statusChange
	change := func(old *statusChange) (*statusChange, error) {
		now = next
		now.Count = known + 1
		if old != nil && old.Standing == mesh.Removed {
			if now = *old; next.Forgets && !old.Forgets { // the removal came back from the mesh, after a restore
				now.Forgets, now.Forced = true, next.Forced
			}
		} else if old != nil && follows.statusChange != 0 && old.Count != follows.statusChange {
			return nil, refuse("the drain of %s was changed meanwhile: run `braid drain %[1]s` again", name)
		} else if old != nil {
			now.Count = max(known, old.Count) + 1
		}
		return &now, nil
	}
	switch {
	case follows == byForce:
		err = recordForced(ctx, d, name, change)
	case follows == anyStatusChange:
		err = d.statusChanges.Update(ctx, string(name), change)
	case name.isSite():
		err = ledger.UpdateIfEmpty(ctx, d.Ledger, d.statusChanges, name.site(), follows.gain, change)
	default:
		err = d.statusChanges.UpdateIfNoGain(ctx, piece.Node(name), follows.gain, change)
	}
	if _, refused := errors.AsType[*connect.Error](err); refused {
		return err
	} else if err != nil {
		return fmt.Errorf("record that %s is %v: %w", name, standing, err)
	}
	if standing != mesh.Removed { // a late copy of a request writes nothing, and the mesh must hear only what the ledger has
		if now, err = d.statusChanges.Get(ctx, string(name)); err != nil {
			return err
		}
	}
	if d.Mesh.Enact(now.StatusChange); now.Standing == mesh.Removed && standing != mesh.Removed {
		return refuse("%s: %w", name, mesh.ErrRemoved)
	}
	return nil
}
