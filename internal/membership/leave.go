package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"braid/internal/ledger"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/piece"
	"braid/internal/pki"
)

// A Name is a node's, or a whole site's.
type Name string

func (n Name) site() piece.Site { return piece.Node(n).Site() }
func (n Name) isSite() bool     { return string(n) == string(n.site()) }

// covers reports whether a node would leave with the name.
func (n Name) covers(node piece.Node) bool { return n == Name(node) || n == Name(node.Site()) }

// A decree is the ledger's record of a name's standing.
type decree struct {
	mesh.Decree
	// Began is when it got this standing.
	Began time.Time `cbor:",omitzero"`
	// Heir is the site that takes a draining site's input, if any may.
	Heir piece.Site
	// Warrant shows the heir that an administrator named it.
	Warrant pki.Warrant `cbor:",omitempty"`
	// Forgets says that the site has been removed, and that the tables are to forget it.
	Forgets bool `cbor:",omitempty"`
	// Forced says that it was removed whether or not it had been drained.
	Forced bool `cbor:",omitempty"`
}

// Drain starts to move everything off a node or a site. A site's input moves
// only if it is given an heir. Drain returns what still stands in the way of
// removal, so call Obstacles until that is nothing.
func (d *Desk) Drain(ctx context.Context, name Name, heir piece.Site) (obstacles []string, err error) {
	if d.Mesh.Standing(piece.Node(name)) == mesh.Removed {
		return nil, d.checkNotForced(ctx, name)
	}
	last, err := d.decrees.Get(ctx, string(name))
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		return nil, err
	}
	// A ledger that was restored from a backup may show a drain that the mesh knows to have been undone.
	undone := slices.ContainsFunc(d.Mesh.Decrees(), func(e mesh.Decree) bool {
		return e.Name == string(name) && e.Standing == mesh.Serving && e.Count >= last.Count
	})
	if last.Standing != mesh.Draining || undone || heir != "" && heir != last.Heir {
		if heir != "" && (!name.isSite() || !slices.Contains(d.otherSites(name.site()), heir)) {
			return nil, refuse("only a site can have an heir, which must be one of %v", d.otherSites(name.site()))
		}
		if err := d.checkDrain(ctx, name); err != nil {
			return nil, err
		}
		if err := d.decree(ctx, name, mesh.Draining, heir, anyDecree); err != nil {
			return nil, err
		}
	}
	return d.Obstacles(ctx, name)
}

// Obstacles says what stands in the way of removing a draining node or site. It fails if the drain has been undone, and never begins one.
func (d *Desk) Obstacles(ctx context.Context, name Name) ([]string, error) {
	drained, err := d.decrees.Get(ctx, string(name))
	switch {
	case err != nil && !errors.Is(err, ledger.ErrNotFound):
		return nil, err
	case drained.Standing == mesh.Removed, d.Mesh.Standing(piece.Node(name)) == mesh.Removed:
		return nil, d.checkNotForced(ctx, name)
	case drained.Standing == mesh.Serving:
		return nil, refuse("the drain of %s was undone, and it is back in service; to begin another, run `braid drain %[1]s` again", name)
	}
	found, unread, err := d.obstacles(ctx, inquiry{Name: name, Decree: drained.Count})
	if len(found)+len(unread) == 0 && err == nil { // as it also seems after a removal by force meanwhile
		err = d.checkNotForced(ctx, name)
	}
	return append(found, unread...), err
}

// checkNotForced keeps a node or a site that was given up from passing for drained.
func (d *Desk) checkNotForced(ctx context.Context, name Name) error {
	for _, name := range slices.Compact([]string{string(name), string(name.site())}) {
		last, err := d.decrees.Get(ctx, name)
		switch {
		case err != nil && !errors.Is(err, ledger.ErrNotFound):
			return err
		case last.Forced:
			return refuse("%s has been removed with --force, so whatever had not been moved off it is lost; see `braid tables` and `braid doctor`", name)
		case last.Standing == mesh.Removed:
			return nil
		}
	}
	return nil
}

// otherSites lists the sites in service, but for one.
func (d *Desk) otherSites(but piece.Site) []piece.Site {
	return slices.DeleteFunc(d.Mesh.Sites(), func(s piece.Site) bool { return s == but || d.Mesh.SiteStanding(s) != mesh.Serving })
}

// Undrain puts a draining node or site back in service.
func (d *Desk) Undrain(ctx context.Context, name Name) error {
	// A ledger that was restored from a backup may lack a decree that the mesh has.
	enacted := slices.ContainsFunc(d.Mesh.Decrees(), func(e mesh.Decree) bool { return e.Name == string(name) && e.Standing == mesh.Draining })
	if _, err := d.decrees.Get(ctx, string(name)); errors.Is(err, ledger.ErrNotFound) && !enacted {
		return refuse("%s has not been drained", name)
	}
	return d.decree(ctx, name, mesh.Serving, "", anyDecree)
}

// Remove locks a drained node or site out for good. With force it need not
// have been drained, and whatever only it holds is lost. An error with the code Aborted
// means that the copies which stay are still being read back, and ledger.ErrChanged that there are more to read: call it again.
func (d *Desk) Remove(ctx context.Context, name Name, force bool) error {
	drained, err := d.decrees.Get(ctx, string(name))
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		return err
	}
	standing, since := d.Mesh.Standing(piece.Node(name)), anyDecree
	if force {
		since = byForce
	}
	switch {
	case drained.Standing == mesh.Removed:
	case standing == mesh.Removed: // and the ledger does not know, as after a restore
		if err := d.checkNoRows(ctx, name); err != nil && !force {
			return err
		}
	case force:
		if err := d.checkForce(ctx, name); err != nil {
			return err
		}
	case drained.Standing == mesh.Serving:
		return refuse("%s is not drained: run `braid drain %s` first", name, name)
	default:
		since.decree = drained.Count // it may be relied on again if it is put back in service meanwhile
		if since.gain, err = d.Ledger.LastGain(ctx, string(name)); err != nil {
			return err
		}
		switch found, unread, err := d.obstacles(ctx, inquiry{name, since.decree, true}); {
		case err != nil:
			return err
		case len(found) > 0:
			return refuse("%s cannot go yet: %s", name, strings.Join(found, "; "))
		case len(unread) > 0:
			return connect.NewError(connect.CodeAborted, fmt.Errorf("%s cannot go yet: %s", name, strings.Join(unread, "; ")))
		}
	}
	// This write decides, so a removal that is refused has changed no table.
	if err := d.decree(ctx, name, mesh.Removed, "", since); err != nil {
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
func (d *Desk) checkNoRows(ctx context.Context, name Name) error {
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
func (d *Desk) checkDrain(ctx context.Context, name Name) error {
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
func (d *Desk) checkKnown(ctx context.Context, name Name) error {
	if _, err := d.joined.Get(ctx, string(name)); !errors.Is(err, ledger.ErrNotFound) {
		return err
	}
	roster, err := d.roster(ctx, name.site())
	if err == nil && !slices.ContainsFunc(roster, func(m mesh.Member) bool { return name.covers(m.Node) }) {
		return refuse("there is no node %s; see `braid nodes`", name)
	}
	return err
}

// checkForce refuses only an unknown name, and what would stop the whole cluster.
func (d *Desk) checkForce(ctx context.Context, name Name) error {
	check := d.checkKnown
	if name.isSite() {
		check = d.checkDrain
	}
	if err := check(ctx, name); err != nil {
		return err
	}
	voters, staying := 0, 0
	for _, seat := range d.Seats(ctx) {
		if !seat.Learner {
			voters++
		}
		if !seat.Learner && seat.Phase == voter.Serving && !name.covers(seat.Node) {
			staying++
		}
	}
	if 2*staying <= voters {
		return refuse("the ledger would be left with %d of its %d voters, and stop: drain %s first", staying, voters, name)
	}
	return nil
}

// A basis is what the ledger had before a removal was checked: the Count of the drain's decree, and the name's LastGain.
type basis struct {
	forced bool
	decree uint64
	gain   int64
}

// anyDecree stands for whichever was the last, and so does byForce, for a removal.
var anyDecree, byForce = basis{}, basis{forced: true}

// decree records a standing, and then spreads it. It is refused unless it follows the given decree.
// One that must follow another is a removal. It is also refused if the name has gained an output, or is that of a site with anything in a table.
func (d *Desk) decree(ctx context.Context, name Name, standing mesh.Standing, heir piece.Site, follows basis) (err error) {
	next := decree{Decree: mesh.Decree{Name: string(name), Standing: standing}, Began: time.Now().UTC(), Heir: heir, Forgets: name.isSite() && standing == mesh.Removed}
	next.Forced = follows == byForce
	if heir != "" {
		if next.Warrant, err = d.Warrant(ctx, isHeir(name.site(), heir)); err != nil {
			return err
		}
	}
	// The mesh is ahead of a ledger that was restored from a backup.
	var known uint64
	for _, other := range d.Mesh.Decrees() {
		known = max(known, other.Count)
	}
	var now decree
	change := func(old *decree) (*decree, error) {
		now = next
		now.Count = known + 1
		if old != nil && old.Standing == mesh.Removed {
			now = *old
		} else if old != nil && follows.decree != 0 && old.Count != follows.decree {
			return nil, refuse("the drain of %s was changed meanwhile: run `braid drain %[1]s` again", name)
		} else if old != nil {
			now.Count = max(known, old.Count) + 1
		}
		return &now, nil
	}
	switch {
	case follows == anyDecree, follows == byForce:
		err = d.decrees.Update(ctx, string(name), change)
	case name.isSite():
		err = d.decrees.UpdateIfEmpty(ctx, name.site(), follows.gain, change)
	default:
		err = d.decrees.UpdateIfNoGain(ctx, piece.Node(name), follows.gain, change)
	}
	if _, refused := errors.AsType[*connect.Error](err); refused {
		return err
	} else if err != nil {
		return fmt.Errorf("record that %s is %v: %w", name, standing, err)
	}
	if standing != mesh.Removed { // a late copy of a request writes nothing, and the mesh must hear only what the ledger has
		if now, err = d.decrees.Get(ctx, string(name)); err != nil {
			return err
		}
	}
	if d.Mesh.Enact(now.Decree); now.Standing == mesh.Removed && standing != mesh.Removed {
		return refuse("%s: %w", name, mesh.ErrRemoved)
	}
	return nil
}
