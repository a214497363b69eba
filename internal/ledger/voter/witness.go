package voter

// This file keeps a copy of the ledger at a draining site, if just one site stays.
//
// Outputs still go to such a site for their second copy, which is of no use without their records. So the site keeps
// one learner, the witness, until it is removed. A member that loses its seat deletes its copy, so none there loses it before the witness serves.

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"braid/internal/mesh"
	"braid/internal/piece"
)

func (v *Voter) sitesThatAre(standing mesh.Standing) []piece.Site {
	return slices.DeleteFunc(slices.Clone(v.mesh.Sites()), func(site piece.Site) bool { return v.mesh.SiteStanding(site) != standing })
}

// witnessSites are those of which one must have the witness.
func (v *Voter) witnessSites() []piece.Site {
	if len(v.sitesThatAre(mesh.Serving)) != 1 {
		return nil
	}
	return v.sitesThatAre(mesh.Draining)
}

func (v *Voter) mayWitness(node piece.Node) bool {
	return slices.Contains(v.witnessSites(), node.Site()) && v.mesh.Standing(node) != mesh.Removed
}

// seatingWithWitness is seating, which would remove every member that is leaving, and so is not shown the witness.
func seatingWithWitness(staying, witnessSites []piece.Site, members []health) (Step, []piece.Site) {
	// One that is silent usually comes back with its copy.
	hopeful := func(h health) bool { return h.MayWitness && h.Learner && (!h.gone() || h.Phase == Silent) }
	if i := slices.IndexFunc(members, func(h health) bool { return hopeful(h) && h.Phase == Serving }); i >= 0 {
		return seating(staying, slices.Delete(slices.Clone(members), i, i+1))
	}
	step, short := seating(staying, slices.DeleteFunc(slices.Clone(members), hopeful))
	if !slices.ContainsFunc(members, func(h health) bool { return hopeful(h) && !h.gone() }) {
		return step, append(short, witnessSites...)
	}
	if step.Act == remove && !step.Member.Learner && slices.Contains(witnessSites, step.Member.Node.Site()) {
		return Step{}, short // the witness is catching up
	}
	return step, short
}

// lastCopySuffix is on the name of a file beside the ledger's folder; see giveUpSeat.
const lastCopySuffix = ".last"

func databaseIn(dir string) string { return filepath.Join(dir, etcdDir, "member", "snap", "db") }

// giveUpSeat empties the ledger's folder. Etcd cannot make a voter a learner, so a site's only node becomes the witness, or the
// learner at the second of two sites, in a new seat, and must catch up from nothing. Until it has, its old database is kept for `braid restore --own-copy`.
func (v *Voter) giveUpSeat() error {
	self := v.mesh.Self()
	couldSit := func(m mesh.Member) bool { return m.Node != self && m.WideAddr != "" }
	// A node that was away may not know yet that only two sites stay. If more do, the file soon expires.
	stays := v.mesh.SiteStanding(self.Site()) == mesh.Serving
	if (stays || v.mayWitness(self)) && !slices.ContainsFunc(v.mesh.Roster(), couldSit) {
		// If there is one already, the seat after it never caught up.
		err := os.Link(databaseIn(v.config.Dir), v.config.Dir+lastCopySuffix)
		if err == nil {
			err = syncPath(filepath.Dir(v.config.Dir))
		}
		if err != nil && !errors.Is(err, os.ErrExist) && !errors.Is(err, os.ErrNotExist) {
			v.config.Log.Warn("ledger: this site has no copy of the ledger until its new member has caught up", "err", err)
		}
		v.spawn(v.expireLastCopy)
	}
	return vacate(v.config.Dir)
}

// expireLastCopy deletes the old database once other members serve at two sites, and keep their seats. Writes are then confirmed without
// this node, which may never get a seat again, so a restore from that file would undo them and replace the newer copies.
func (v *Voter) expireLastCopy() {
	for ; hasLastCopy(v.config.Dir) && v.ctx.Err() == nil; sleep(v.ctx, lookEvery) {
		others := map[piece.Site]bool{}
		for _, s := range v.Standings(v.ctx) {
			stays := v.mesh.SiteStanding(s.Node.Site()) == mesh.Serving || s.Learner && v.mayWitness(s.Node)
			if stays && s.Phase == Serving && s.Node != v.mesh.Self() {
				others[s.Node.Site()] = true
			}
		}
		if len(others) < 2 {
			continue
		}
		if err := dropLastCopy(v.config.Dir); err != nil {
			v.config.Log.Warn("ledger: delete this node's old database by hand, and do not restore from it", "err", err)
		}
		return
	}
}

// dropLastCopy is for when a newer one has taken its place.
func dropLastCopy(dir string) error {
	if err := os.Remove(dir + lastCopySuffix); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncPath(filepath.Dir(dir))
}

func hasLastCopy(dir string) bool {
	_, err := os.Stat(dir + lastCopySuffix)
	return err == nil
}

// ownCopy is the most complete database that a stopped node has.
func ownCopy(dir string) string {
	if hasLastCopy(dir) {
		return dir + lastCopySuffix
	}
	return databaseIn(dir)
}
