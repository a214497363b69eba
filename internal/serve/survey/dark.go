package survey

import "slices"

// Isolated reports whether this node reaches its own site and none of several others. One cut explains that
// better than several outages do. With a single other site, the two cannot be told apart.
func Isolated(p Picture) bool {
	dark := p.dark()
	return len(dark) >= 2 && len(dark) == len(p.Sites)-1 && !slices.Contains(dark, p.Node.Site()) && !slices.ContainsFunc(dark, p.hasMismatchAt)
}

func tellDark(p Picture, tell tell) {
	if Isolated(p) {
		tell(Failure, "check this site's own link first, and ask at another site, where the ledger and jobs may be going on",
			"site %s seems to be cut off, so its list of jobs is old: no other site answers %s (%s)", p.Node.Site(), p.Node, few(p.dark()))
		return
	}
	for _, name := range p.dark() {
		if p.hasMismatchAt(name) {
			continue // it answers, and checking its network would be of no use
		}
		tell(Failure, "check its nodes and its network; jobs that need its rows wait for it, and nothing else there could be checked; "+
			"if its machines are gone for good, join new ones there, or give its rows up with `braid remove SITE --force`",
			"site %s is dark: its lead does not answer %s", name, p.Node)
	}
}
