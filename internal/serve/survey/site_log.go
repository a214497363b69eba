package survey

import (
	"fmt"
	"slices"

	"braid/internal/ledger/voter"
)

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
