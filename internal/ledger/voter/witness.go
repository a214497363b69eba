package voter

// This file keeps a copy of the ledger at a draining site, if just one site stays.
//
// Outputs still go to such a site for their second copy, which is of no use without their records. So the site keeps
// one learner, the witness, until it is removed. No member there loses its seat while the witness is catching up.

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/mesh"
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
