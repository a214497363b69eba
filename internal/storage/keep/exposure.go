package keep

// This file tells people which outputs are short of copies while sites are dark or new, and what will be done about it.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/permit"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

// An Outage is the sites that are dark just now, with what the ledger knows of them.
type Outage struct {
	dark, members []piece.Site
	rules         permit.Rules
	residency     tabledb.Rules
	recorded      map[string]Absence
	policy        Policy
}

// ReadOutage asks only the nearest member of the ledger.
func ReadOutage(ctx context.Context, m *mesh.Mesh, l *ledger.Ledger, dark []piece.Site) (o Outage, err error) {
	o = Outage{dark: dark, members: m.Sites(), rules: m.Rules()}
	if o.policy, err = ReadPolicy(ctx, l.Local()); err == nil {
		o.recorded, err = absences(l.Local()).All(ctx)
	}
	if err == nil {
		o.residency, err = ledger.ResidencyOf(l.Local()).Rules(ctx)
	}
	return o, err
}

// An Exposure is what an outage means for some outputs.
type Exposure struct {
	// Single counts the files that only one live site is named for, and Unreachable those that none is.
	Single, Unreachable int
	// Sites are the dark or removed ones that hold the other copies. An output that is older than the second site has none.
	Sites []piece.Site
	// Due is when the last of the Single files will begin to be copied. Stuck says that some have nowhere to go.
	Due   time.Time
	Stuck bool
}

// Exposed reports whether any file is short of a copy.
func (e Exposure) Exposed() bool { return e.Single+e.Unreachable > 0 }

// Add counts in a job's output, and reports whether that is exposed. It goes by the job's record alone.
func (o Outage) Add(e *Exposure, j ledger.Job, now time.Time) (exposed bool) {
	live := func(site piece.Site) bool { return slices.Contains(o.members, site) && !slices.Contains(o.dark, site) }
	open := o.rules.Sites(j.Data(), ledger.RegionsOf(o.residency, j).Whole().Among(o.members), permit.Output)
	for _, s := range j.Output.Spread {
		out := slices.DeleteFunc(slices.Clone(s.Sites), live)
		switch left := len(s.Sites) - len(out); {
		case left >= min(2, len(o.members)), len(out) == 0 && len(open) < 2:
			continue
		case left == 0:
			e.Unreachable += s.Files
		default:
			e.Single += s.Files
			e.Stuck = e.Stuck || !slices.ContainsFunc(open, func(site piece.Site) bool {
				return live(site) && !slices.Contains(s.Sites, site)
			})
			for _, site := range o.rules.Sites(j.Data(), out, permit.Output) { // a copy at any other counts for nothing already
				absence, known := o.recorded[string(site)]
				if !known {
					absence.Since = now // a keeper is about to record it
				}
				if due := absence.Due(o.policy); due.After(e.Due) {
					e.Due = due
				}
			}
		}
		exposed, e.Sites = true, slices.Compact(slices.Sorted(slices.Values(append(e.Sites, out...))))
	}
	return exposed
}

// Describe says how things stand, and what will happen next.
func (e Exposure) Describe(now time.Time) (state, next string) {
	var names, states []string
	for _, site := range e.Sites {
		names = append(names, string(site))
	}
	if e.Single > 0 {
		states = append(states, fmt.Sprintf("%s can be reached at only one site", files(e.Single)))
	}
	if e.Unreachable > 0 {
		states = append(states, fmt.Sprintf("%s can be reached at no site", files(e.Unreachable)))
	}
	if state = strings.Join(states, ", and "); len(names) > 0 {
		state = fmt.Sprintf("without %s, %s", strings.Join(names, " and "), state)
	}
	switch {
	case e.Single == 0:
		return state, "there is no copy to make another from: bring a site back, or run the job again"
	case e.Stuck:
		return state, "no other site is up to take a copy: bring a site back, or join one"
	case e.Due.After(now):
		return state, fmt.Sprintf("braid waits for a return until %s (in %v), and then makes new copies; if a site's disks are gone, `braid lost SITE` begins at once",
			e.Due.UTC().Format(time.DateTime+" MST"), e.Due.Sub(now).Round(time.Second))
	}
	return state, "braid is making new copies"
}

func files(n int) string {
	if n == 1 {
		return "1 file"
	}
	return fmt.Sprintf("%d files", n)
}
