package keep

// This file decides, file by file, what a keeper copies to another site and what it gives up.
// It is pure. Every site that holds a file decides alike, and so only one of them acts.

import (
	"cmp"
	"encoding/binary"
	"math"
	"reflect"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/permit"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// A condition says whether a site's copies can be counted on.
type condition uint8

const (
	// gone is a site that has been removed, or that an operator has declared lost.
	gone condition = iota
	// overdue has been dark for longer than the policy allows.
	overdue
	// dark does not answer, but is trusted to come back with its disks.
	dark
	// back answers, but has only just begun to.
	back
	// steady has answered for a while.
	steady
)

func (c condition) answers() bool { return c >= back }

// A peer is what one keeper knows of a site, which may be its own.
type peer struct {
	condition
	// rate is that of the direct link to it in bytes a second, or 0 if that is down.
	rate float64
	// room is the share of its disks that is free.
	room  float64
	lacks map[tabledb.JobID]fileSet
	// cut lists the sites to which its own direct link is down.
	cut []piece.Site
}

// A fileSet has a bit for each of an output's files.
type fileSet []byte

func (s fileSet) has(file int) bool { return file/8 < len(s) && s[file/8]&(1<<(file%8)) != 0 }

func (s fileSet) with(file int) fileSet {
	s = append(s, make(fileSet, max(0, file/8+1-len(s)))...)
	s[file/8] |= 1 << (file % 8)
	return s
}

const (
	// A site with less than roomy of its disks free gets fewer copies in proportion, and
	// none below cramped, where the doctor warns of its disks.
	roomy, cramped = 0.25, 0.05
)

// A situation is all the sites as one keeper last saw them. It is never changed.
type situation struct {
	self  piece.Site
	sites map[piece.Site]peer // a removed site is not there, and so reads as gone
	rules permit.Rules
	// residency says where each output must stay.
	residency tabledb.Rules
}

// A task is a kind of work on outputs. Each has its own queue, so that slow copies hold up no urgent ones.
type task int

const (
	// rescue copies a file whose other copy is known to be lost.
	rescue task = iota
	// relocate copies a file whose other copy probably exists, at a site that is overdue or draining.
	relocate
	// trim gives up surplus copies.
	trim
	tasks
)

// A review is a situation as it bears on one output.
type review struct {
	*situation
	job tabledb.JobID
	// open are the sites that may keep the output. Copies elsewhere do not count.
	open []piece.Site
}

func (s *situation) review(j ledger.Job) review {
	r, region := review{situation: s, job: j.ID}, ledger.RegionsOf(s.residency, j).Whole()
	for name := range s.sites {
		if s.rules.Ask(j.Data(), name, permit.Output) == permit.Yes && region.Allows(name) {
			r.open = append(r.open, name)
		}
	}
	return r
}

func (r review) lacks(site piece.Site, file int) bool { return r.sites[site].lacks[r.job].has(file) }

// concerns reports, from an output's record alone, whether this site may have a task for it.
func (r review) concerns(out ledger.Output, t task) bool {
	const anyFile = math.MaxInt // which no site lacks
	return slices.ContainsFunc(out.Spread, func(s ledger.Spread) bool {
		switch {
		case !slices.Contains(s.Sites, r.self):
			return false
		case t == trim:
			return len(s.Sites) > 2
		}
		_, short, _ := r.shortfall(anyFile, s.Sites)
		return short > 0 || slices.ContainsFunc(s.Sites, func(site piece.Site) bool { return r.sites[site].lacks[r.job] != nil })
	})
}

// shortfall lists the sites whose copy of a file is trusted, says how many more must have one,
// and what kind of task that is.
func (r review) shortfall(file int, named []piece.Site) (trusted []piece.Site, short int, t task) {
	likely := 0
	short = min(2, len(r.open))
	for _, site := range named {
		if r.sites[site].condition == gone || r.lacks(site, file) {
			continue
		}
		if likely++; r.sites[site].condition == overdue {
			continue
		}
		if trusted = append(trusted, site); slices.Contains(r.open, site) {
			short--
		}
	}
	if likely < 2 {
		return trusted, short, rescue
	}
	return trusted, short, relocate
}

// receivers lists the sites to which this one must send a file. A file goes only over a direct link, so
// the sender is the first of its holders that has it, answers, and has a link to a site that can take it.
func (r review) receivers(file int, hash piece.Hash, h ledger.Holders) ([]piece.Site, task) {
	trusted, short, t := r.shortfall(file, h.Sites)
	place := slices.Index(trusted, r.self)
	if place < 0 || !r.sites[r.self].answers() {
		return nil, t
	}
	able := slices.Clone(r.open)
	if short <= 0 {
		// There are enough copies. But a holder that lacks the file can be taken off the list only
		// if two others may survive, and otherwise it must have the file back.
		if len(slices.DeleteFunc(slices.Clone(trusted), func(site piece.Site) bool { return !h.MaySurvive(site) })) >= 2 {
			return nil, t
		}
		able, short = slices.DeleteFunc(able, func(site piece.Site) bool { return !slices.Contains(h.Sites, site) }), 1
	}
	able = slices.DeleteFunc(able, func(site piece.Site) bool {
		p := r.sites[site]
		return !p.answers() || p.room < cramped || slices.Contains(trusted, site)
	})
	for _, earlier := range trusted[:place] {
		if p := r.sites[earlier]; p.answers() && slices.ContainsFunc(able, func(site piece.Site) bool { return !slices.Contains(p.cut, site) }) {
			return nil, t
		}
	}
	able = slices.DeleteFunc(able, func(site piece.Site) bool { return r.sites[site].rate == 0 })
	// A site that should have the file comes first, as the ledger then need not change. One that
	// has dropped it comes last, as its new copy counts as a survivor only while the manifest does not change.
	class := func(site piece.Site) int {
		if slices.Contains(h.Sites, site) {
			return 0
		} else if slices.Contains(h.Former, site) {
			return 2
		}
		return 1
	}
	slices.SortFunc(able, func(a, b piece.Site) int {
		return cmp.Or(cmp.Compare(class(a), class(b)), cmp.Compare(r.sites[a].lot(hash, a), r.sites[b].lot(hash, b)))
	})
	return able[:min(short, len(able))], t
}

// lot is weighted rendezvous hashing: each site draws the lowest for a share of all files that is
// in proportion to its weight. So the links all finish at about the same time.
func (p peer) lot(file piece.Hash, site piece.Site) float64 {
	id := piece.Name(file, site)
	uniform := (float64(binary.BigEndian.Uint32(id[:])) + 0.5) / (1 << 32)
	return -math.Log(uniform) / (p.rate * min(1, p.room/roomy))
}

// surplus lists the copies of a file that this site should have the ledger drop, if their
// survivors confirm. Those are the first two holders that can, those that once dropped it last, and the first of them acts.
// The copy at a dark site is left alone: it costs nothing that anyone could use, and may yet
// turn out to be the last.
func (r review) surplus(file int, h ledger.Holders) (surplus []ledger.Surplus) {
	survivors := slices.DeleteFunc(slices.Clone(h.Sites), func(site piece.Site) bool {
		return r.sites[site].condition != steady || r.lacks(site, file) || !slices.Contains(r.open, site)
	})
	madeAgain := slices.DeleteFunc(slices.Clone(survivors), h.MaySurvive)
	survivors = slices.DeleteFunc(survivors, func(site piece.Site) bool { return !h.MaySurvive(site) })
	if !slices.ContainsFunc(h.Sites, func(site piece.Site) bool { return r.lacks(site, file) && slices.Contains(r.open, site) }) {
		survivors = append(survivors, madeAgain...) // a holder that lacks the file is about to have it back, and may do better
	}
	if len(survivors) < 2 || survivors[0] != r.self {
		return nil
	}
	for _, site := range h.Sites {
		if p, member := r.sites[site]; !slices.Contains(survivors[:2], site) && (!member || p.condition == steady) {
			surplus = append(surplus, ledger.Surplus{Copy: ledger.Copy{File: file, Site: site}, Survivors: [2]piece.Site(survivors)})
		}
	}
	return surplus
}

// sameAs reports whether two situations call for the same tasks, apart from what sites lack.
func (s *situation) sameAs(other *situation) bool {
	if len(s.sites) != len(other.sites) || !reflect.DeepEqual(s.residency, other.residency) {
		return false
	}
	for name, p := range s.sites {
		q, known := other.sites[name]
		if !known || p.condition != q.condition || (p.rate == 0) != (q.rate == 0) || (p.room < cramped) != (q.room < cramped) || !slices.Equal(p.cut, q.cut) ||
			s.rules.Ask(permit.Data{}, name, permit.Output) != other.rules.Ask(permit.Data{}, name, permit.Output) {
			return false
		}
	}
	return true
}
