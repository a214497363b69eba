package keep

// This file tells a site that is absent from one that is lost. A dark site's disks are nearly
// always whole, and copying its outputs would put a terabyte on the links for nothing. So they
// are trusted for the policy's DarkSite, unless an operator knows better.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

const (
	reportMethod = "keep.Report"
	// steadyAfter lets a site that has returned look at its disks, before others' copies are given up for its own.
	steadyAfter = 10 * time.Second
)

// An Absence is the ledger's record of a site that does not answer. The first keeper that
// notices writes it, and the site's own deletes it, which shows that the site is back. It is in
// the ledger so that a change of lead does not begin the hours again, and so that everyone can
// tell when they end. While clocks disagree, a keeper counts only the time for which it has seen the record.
type Absence struct {
	Since time.Time `cbor:"Since"`
	// Lost says that an operator does not expect its disks to come back.
	Lost bool `cbor:"Lost"`
}

func absences(l *ledger.Ledger) core.Collection[Absence] {
	return core.NewCollection[Absence](&l.Core, "absent")
}

// Due is when the site's copies stop being trusted.
func (a Absence) Due(policy Policy) time.Time {
	if a.Lost {
		return a.Since
	}
	return a.Since.Add(policy.DarkSite)
}

// DeclareLost has a dark site's outputs copied again at once. It holds until the site returns.
func DeclareLost(ctx context.Context, m *mesh.Mesh, l *ledger.Ledger, site piece.Site) error {
	if sites := m.Sites(); !slices.Contains(sites, site) {
		return fmt.Errorf("%w: there is no site %s; the sites are %v", core.ErrInvalid, site, sites)
	}
	if _, err := Missing(ctx, m, site); err == nil {
		return fmt.Errorf("%w: site %s answers, so it is not lost; braid already copies any file that it lacks, and `braid drain %[2]s` empties it", core.ErrInvalid, site)
	}
	return absences(l).Update(ctx, string(site), func(old *Absence) (*Absence, error) {
		return &Absence{Since: cmp.Or(old, &Absence{Since: l.Now()}).Since, Lost: true}, nil
	})
}

// holdings are what a site's keeper has found of its files.
type holdings struct {
	// Version changes with Lacks.
	Version int64
	// Missing counts the files that no live node has, and Lacks has those that are given up for lost.
	Missing int
	Lacks   map[tabledb.JobID]fileSet
}

// A report is a site's answer to another's keeper.
type report struct {
	Holdings holdings
	// Room is the share of its disks that is free.
	Room float64
	// Reaches lists the sites to which its direct link is up.
	Reaches []piece.Site `cbor:",omitempty"`
	// Counting is as in a Shortage, and is set only for one who asks for the count.
	Counting bool `cbor:",omitempty"`
}

// A question gives the version of the holdings that the asker has, whose Lacks it is then spared.
type question struct {
	Known     int64
	OnlyCount bool
}

func (k *Keeper) report(ctx context.Context, q *question) (*report, error) {
	t := k.term.Load()
	if t == nil {
		return nil, errNotLead
	}
	r := &report{Room: k.Room(), Counting: q.OnlyCount && t.isCounting(ctx)}
	r.Holdings = *t.holdings.Load() // second, so that it is no older than the audit which has just been found to have ended
	r.Reaches = slices.DeleteFunc(k.Mesh.Sites(), func(site piece.Site) bool { return site == k.site || !k.Mesh.LinkUp(site) })
	if q.OnlyCount || q.Known == r.Holdings.Version {
		r.Holdings.Lacks = nil
	}
	return r, nil
}

// A Shortage is of the files of outputs that a site should hold.
type Shortage struct {
	// Files counts those that are on no live node.
	Files int
	// Counting says that there may be more: the keeper has yet to look, since it began or since the site lost a file.
	Counting bool
}

// Missing asks a site's lead what it lacks.
func Missing(ctx context.Context, m *mesh.Mesh, site piece.Site) (Shortage, error) {
	r, err := ask[question, report](ctx, m, site, reportMethod, question{OnlyCount: true})
	return Shortage{r.Holdings.Missing, r.Counting}, err
}

// A watcher is the state of the one duty that watches the sites.
type watcher struct {
	heard     map[piece.Site]holdings
	answering spells[piece.Site]
	absent    spells[oneAbsence]
}

// oneAbsence tells a site's absence from its next.
type oneAbsence struct {
	site  piece.Site
	since int64
}

// watch sees how the sites are, and queues the outputs that this concerns.
func (t *leadership) watch(ctx context.Context, policy Policy) error {
	recorded, err := absences(t.Ledger.Local()).All(ctx)
	if err != nil {
		return err
	}
	if len(t.outputs.all()) > 0 { // so a site with no output sends nothing over its links
		s := t.survey(ctx, policy, recorded)
		if s.residency, err = ledger.ResidencyOf(t.Ledger.Local()).Rules(ctx); err != nil {
			return err
		}
		t.learn(s)
	} else {
		t.situation.Store(&situation{})
	}
	return t.record(ctx, recorded)
}

// survey asks every site's lead for its report.
func (t *leadership) survey(ctx context.Context, policy Policy, recorded map[string]Absence) *situation {
	w, names := &t.watcher, t.Mesh.Sites()
	reports, failures := make([]report, len(names)), make([]error, len(names))
	var asking sync.WaitGroup
	for i, site := range names {
		asking.Go(func() {
			reports[i], failures[i] = ask[question, report](ctx, t.Mesh, site, reportMethod, question{Known: w.heard[site].Version})
		})
	}
	asking.Wait()
	var answering []piece.Site
	var absent []oneAbsence
	now, rates := time.Now(), t.linkRates()
	s := &situation{self: t.site, sites: map[piece.Site]peer{}, rules: t.Mesh.Rules()}
	for i, site := range names {
		p := peer{condition: dark}
		switch absence, known := recorded[string(site)]; {
		case failures[i] == nil:
			if reports[i].Holdings.Version != w.heard[site].Version {
				w.heard[site] = reports[i].Holdings
			}
			cut := slices.DeleteFunc(slices.Clone(names), func(to piece.Site) bool { return to == site || slices.Contains(reports[i].Reaches, to) })
			p, answering = peer{back, rates[site], reports[i].Room, w.heard[site].Lacks, cut}, append(answering, site)
			if w.answering.length(now, site) >= steadyAfter {
				p.condition = steady
			}
		case absence.Lost:
			p.condition = gone
		case known:
			this := oneAbsence{site, absence.Since.UnixNano()}
			if absent = append(absent, this); w.absent.length(now, this) > policy.DarkSite || t.isPast(ctx, absence.Due(policy)) {
				p.condition = overdue
			}
		}
		s.sites[site] = p
	}
	w.answering, w.absent = w.answering.see(now, answering), w.absent.see(now, absent)
	return s
}

// isPast reports whether the clocks agree that a time has passed.
func (t *leadership) isPast(ctx context.Context, due time.Time) bool {
	now, agreed := core.CheckedTime(ctx, &t.Ledger.Core)
	return agreed && now.After(due)
}

// linkRates takes a link that has not been measured to be as slow as the slowest that has.
func (k *Keeper) linkRates() map[piece.Site]float64 {
	links, slowest := k.Links(), int64(0)
	for _, link := range links {
		if link.Rate > 0 && (slowest == 0 || link.Rate < slowest) {
			slowest = link.Rate
		}
	}
	rates := map[piece.Site]float64{}
	for _, site := range k.Mesh.Sites() {
		if site != k.site && k.Mesh.LinkUp(site) {
			rates[site] = float64(cmp.Or(links[site].Rate, slowest, 1))
		}
	}
	return rates
}

// learn takes up a new situation.
func (t *leadership) learn(s *situation) {
	was := t.situation.Swap(s)
	if !s.sameAs(was) {
		for id := range t.outputs.all() {
			t.reconsider(id)
		}
	}
	for site, p := range s.sites {
		for id := range p.lacks {
			t.reconsider(id)
		}
		for id := range was.sites[site].lacks { // one that is whole again may have a surplus
			t.reconsider(id)
		}
	}
}

// record writes down the absences that are new or that a wrong clock put in the future, and deletes this site's own and those of removed sites.
func (t *leadership) record(ctx context.Context, recorded map[string]Absence) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout) // a site that is cut off would write that all others are dark
	defer cancel()
	var errs []error
	for name := range recorded {
		if site := piece.Site(name); site == t.site || t.Mesh.SiteStanding(site) == mesh.Removed {
			errs = append(errs, absences(t.Ledger).Delete(ctx, name))
		}
	}
	for site, p := range t.situation.Load().sites {
		if p.answers() || site == t.site {
			continue
		}
		now, agreed := core.CheckedTime(ctx, &t.Ledger.Core)
		isAhead := func(a Absence) bool { return agreed && a.Since.Sub(now) > 2*core.ClockTolerance }
		if absence, known := recorded[string(site)]; !known || isAhead(absence) {
			errs = append(errs, absences(t.Ledger).Update(ctx, string(site), func(old *Absence) (*Absence, error) {
				if old != nil && !isAhead(*old) {
					return old, nil
				}
				return &Absence{Since: now, Lost: old != nil && old.Lost}, nil
			}))
		}
	}
	return errors.Join(slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, core.ErrUnavailable) })...) // the next round tries again
}
