package survey

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
	"braid/internal/ledger/voter"
)

// longUnpublished is several times what a busy site's loads wait for their batch.
const longUnpublished = 5 * sitelog.PublishedWithin

// Unpublished sums up the loads that a site has confirmed and the ledger lacks.
type Unpublished struct {
	// Known is false if the log did not answer.
	Known bool
	// Late says that the count ran out of time.
	Late  bool
	Loads int
	// Age and Table are of the oldest.
	Age   time.Duration
	Table string
	// Behind says that some table has more of them than a site that keeps up.
	Behind bool
}

func (s *Surveyor) countUnpublished(ctx context.Context) (u Unpublished) {
	log := s.Ledger.Log
	defer func() { u.Late = !u.Known && ctx.Err() != nil }()
	changed, _, err := log.Changes(ctx)
	if err != nil {
		return u
	}
	all, err := tabledb.InParallel(ctx, slices.Collect(maps.Keys(changed)), log.Publishing.Read)
	for _, standing := range all {
		if loads := standing.Unpublished(); len(loads) > 0 {
			if age := s.Ledger.Latest().Sub(loads[0].Committed); u.Loads == 0 || age > u.Age {
				u.Age, u.Table = age, standing.Tail.Name
			}
			u.Loads, u.Behind = u.Loads+len(loads), u.Behind || log.Publishing.IsBacklog(loads)
		}
	}
	u.Known = err == nil
	return u
}

// checkLoads names the members of each site's log, and counts the loads that only they have.
func (p Picture) checkLoads(tell tell) string {
	var sites []string
	for _, s := range p.lit() {
		u, members := s.Checkup.Unpublished, []string(nil)
		for _, m := range s.Checkup.Log {
			members = append(members, string(m.Node))
		}
		if u.Age > longUnpublished {
			tell(Warning, "jobs still read them, but backups lack them; see the log of that site's lead", "site %s has %s to publish; the oldest, of table %s, has waited for %v",
				s.Name, some(u.Loads, "load", "loads"), u.Table, u.Age.Round(time.Second))
		} else if u.Behind {
			tell(Warning, "jobs on them wait while its lead catches up; if their number does not fall, load less often there",
				"site %s is behind with publishing its loads: %d wait", s.Name, u.Loads)
		} else if u.Known {
			sites = append(sites, fmt.Sprintf("%s has %d, in its log on %s", s.Name, u.Loads, strings.Join(members, " ")))
		} else if u.Late && !s.Checkup.logAils() { // or else another line says why
			tell(Warning, "ask again; if it stays so, see whether that site's lead is overloaded, or lacks the ledger",
				"site %s has not counted its unpublished loads in time", s.Name)
		}
	}
	return "loads that wait to be published: " + cmp.Or(strings.Join(sites, "; "), "not known")
}

// logAils reports whether a site's log lacks a member, or has one that does not serve.
func (c Checkup) logAils() bool {
	return len(c.Log) == 0 || c.LogGrows || slices.ContainsFunc(c.Log, func(m voter.Standing) bool { return m.Phase != voter.Serving })
}

// tellLog says what is wrong with a site's log.
func (s Site) tellLog(tell tell) {
	if s.Checkup.Failure != "" || !s.Checkup.logAils() {
		return
	}
	voters, serving := 0, 0
	var ailing []string
	for _, m := range s.Checkup.Log {
		if !m.Learner {
			if voters++; m.Phase == voter.Serving {
				serving++
			}
		}
		if m.Phase != voter.Serving {
			ailing = append(ailing, fmt.Sprintf("%s is %s", m.Node, m.Phase))
		}
	}
	switch {
	case voters == 0:
		tell(Warning, "the site makes it as soon as it can reach the ledger", "site %s has no log yet, so it cannot load", s.Name)
	case 2*serving <= voters:
		tell(Failure, "bring those nodes back; if their disks are lost, see docs/ledger.md on the sites' logs",
			"the log of site %s has no quorum, so it cannot load, and jobs wait for it: %d of %d voters serve; %s", s.Name, serving, voters, few(ailing))
	case len(ailing) == 0:
		tell(Warning, "ask again in a few seconds, and restart no node there until then", "the log of site %s is changing its voters: it has %d, and another is due", s.Name, voters)
	default:
		tell(Warning, "the site replaces them within seconds; restart no other node there meanwhile", "the log of site %s is short of members: %s", s.Name, few(ailing))
	}
}
