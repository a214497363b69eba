package atlas

import (
	"hash/fnv"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/permit"
)

const (
	// takeOverAfter is how long a driver's site may be silent before its jobs are taken.
	takeOverAfter = 4 * time.Second
	// Each later site waits takeOverGap longer, in case the one before it is gone too.
	takeOverGap = 3 * time.Second
)

// InTouch lists the sites that are in touch. Call it whenever time has passed, since it also notes when they were too few.
func (a *Atlas) InTouch(now time.Duration) []piece.Site {
	sites := slices.DeleteFunc(a.Sites(), func(s piece.Site) bool { return a.Silent(s, now) > 0 })
	if 2*len(sites) < len(a.sites) {
		a.outnumbered = now
	}
	return sites
}

// MayTakeOver reports whether it is this site's turn to take a job from the site that drives it, given what InTouch has just said.
// Each job puts the sites in its own order, so that they share the work.
func (a *Atlas) MayTakeOver(job string, data permit.Data, driver, self piece.Site, inTouch []piece.Site, now time.Duration) bool {
	silent := min(max(a.Silent(driver, now), a.Stranded(driver, now)), now-a.outnumbered)
	me := slices.Index(inTouch, self)
	if silent < takeOverAfter || me < 0 || a.Stranded(self, now) > 0 || a.Rules.Ask(data, self, permit.Work) == permit.No {
		return false
	}
	hash := fnv.New32a()
	hash.Write([]byte(job))
	turn := (me + int(hash.Sum32()>>1)) % len(inTouch)
	return silent >= takeOverAfter+time.Duration(turn)*takeOverGap
}
