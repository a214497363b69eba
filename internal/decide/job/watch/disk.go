package watch

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"braid/internal/base/piece"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/order"
)

// This file is the driver's part in sharing disk space. Each site's lead decides who has its
// disks, and lead/schedule/admission.go argues why no job waits for ever. The driver sends nothing to a
// site that has evicted the job, says why the job waits, and fails it if it cannot fit.

// A diskWatch decides when a job that has exhausted a site's disks will get no further.
type diskWatch struct {
	// movedAt is when a site last reported a new piece or part. That may let a full site give some up.
	movedAt time.Duration
	// excuse is set if the job came to a stop while some site was dark, whose disks it might
	// have used. It waits until all are back.
	excuse string
	// displaced says that its groups may not lie where they would have had it run alone: it has
	// been evicted, or taken over, or a site has been dark. restarted says that it has begun again for that.
	displaced, restarted bool
	// byRoom says that it has begun again with its groups placed by the sites' room.
	byRoom bool
}

func (w *Watch) setShortage(site int, short order.Shortage) {
	w.sites[site].shortage = short
	w.router.NoteRoom(site, short.Room)
	if w.router.Evicted &^= 1 << site; short.State == order.Evicted {
		w.router.Evicted, w.disks.displaced = w.router.Evicted|1<<site, true
	}
}

// A Relief is what a job should give up, to get off disks that it has filled.
type Relief struct {
	Purge rules.SiteSet  // these should delete its scratch
	Redo  []*rules.Stage // these should be fed again
}

// ReviewDisks moves the job away from disks that it has filled, or says why it will never fit.
func (w *Watch) ReviewDisks() (relief Relief, tooLarge string) {
	allLive := w.view.Live().Len() == len(w.sites)
	if allLive && w.disks.excuse != "" {
		w.disks.movedAt, w.disks.excuse = w.view.Now(), ""
	}
	w.disks.displaced = w.disks.displaced || w.config.TakenOver || !allLive
	for i := range w.view.Live().All() {
		switch s := w.sites[i]; {
		case s.shortage.State == order.TooLarge:
			return relief, doesNotFit(s)
		case s.shortage.State != order.Exhausted || w.isPatient():
		case w.canShun(i):
			relief = w.shun(i)
		case allLive && w.finerMayFit(i) && w.router.Refine():
			relief = w.relieve(w.view.Live(), (*rules.Stage).IsFed)
		case allLive && w.disks.displaced && !w.disks.restarted && s.holdsMostlyScratch():
			w.disks.restarted = true
			relief = w.Restart()
		case allLive && s.holdsMostlyScratch() && w.router.PlaceByRoom():
			w.disks.byRoom = true
			relief = w.Restart()
		case allLive:
			return relief, doesNotFit(s)
		default:
			w.disks.excuse = fmt.Sprintf("it has filled the disks at site %s, and another site that could take some of its files is dark", s.name)
		}
	}
	return relief, ""
}

// canShun reports whether a site may be full only because of where groups were placed. Placement
// goes by links and processors, so it may favour a site with small disks, or the only one that had
// not evicted the job. Beyond half the sites, moving the groups would only fill the rest.
func (w *Watch) canShun(site int) bool {
	unusable := len(w.sites) - (w.view.Live() &^ w.router.Report().Shunned()).Len()
	return !w.router.Report().Shunned().Has(site) && 2*(unusable+1) <= len(w.sites) && w.router.Report().HasUsed(site)
}

// shun has a site delete the job's scratch, and from then on leaves it only its own input to map.
// A stage that maps earlier parts there is fed again, with those parts at other sites.
func (w *Watch) shun(site int) Relief {
	w.router.Shun(site, fmt.Sprintf("the disks at %s were full", w.sites[site].name))
	if w.disks.byRoom {
		// This is the job's last try, so no other site may stay full of what it relayed or merged on the way there.
		return w.relieve(w.view.Live(), (*rules.Stage).IsFed)
	}
	return w.relieve(1<<site, func(st *rules.Stage) bool {
		return st.UnderWay() && st.Own(site) != 0 && slices.ContainsFunc(st.Spec().Sides, func(side piece.Side) bool { return side.Scan == nil })
	})
}

// isScattered reports whether a site has room left, but too little on any one node for the job's next file.
func isScattered(short order.Shortage) bool { return short.Least < short.Room-short.Room/8 }

// finerMayFit reports whether the file that a site has no node for would be smaller if its stage were cut finer.
// That is not asked of the job's output: one without end would then fill the disks slowly, while other jobs wait.
func (w *Watch) finerMayFit(site int) bool {
	return slices.ContainsFunc(w.view.Stages(), func(st *rules.Stage) bool {
		if !st.IsNeeded() || !st.IsCut() || st.Spec().Single {
			return false
		}
		for g := range st.Groups() {
			if !st.IsOutput() || !g.Seen().Contains(st.Own(site)) {
				return true
			}
		}
		return false
	})
}

// holdsMostlyScratch reports whether beginning again would free most of what the job holds at a site. Its output would stay (rule 6).
func (s *site) holdsMostlyScratch() bool { return s.usage.Scratch > s.usage.Synced }

// Restart gives up the job's scratch everywhere, and with it all choices of where to reduce. Only the
// first job in the order for disk is ever told that it has exhausted a site, so it is not evicted this time.
func (w *Watch) Restart() Relief {
	w.router.ShunNone()
	return w.relieve(w.view.Live(), (*rules.Stage).IsFed)
}

func (w *Watch) relieve(purge rules.SiteSet, redo func(*rules.Stage) bool) Relief {
	w.disks.movedAt = w.view.Now()
	for site := range purge.All() {
		w.setShortage(site, order.Shortage{})
	}
	return Relief{purge, slices.DeleteFunc(w.view.Stages(), func(st *rules.Stage) bool { return !redo(st) })}
}

// isPatient reports whether transfers and tasks at other sites may still finish a group, and so free some space.
func (w *Watch) isPatient() bool {
	now := w.view.Now()
	return now < w.disks.movedAt+leastPatience+(now-w.began)/patienceShare+w.router.Report().LongestHop()
}

// doesNotFit gives the bytes, the site and the remedy.
func doesNotFit(s *site) string {
	short := s.shortage
	needs := fmt.Sprintf("it needs at least %s there, and has room for %s", size(short.Least), size(short.Room))
	switch {
	case short.State == order.TooLarge:
	case isScattered(short):
		needs = fmt.Sprintf("it has room for %s there and holds %s, but it needs more than %s on one node for its next file",
			size(short.Room), size(s.usage.Total()), size(short.Least-s.usage.Total()))
	default:
		needs = fmt.Sprintf("it needs more than the %s that it has room for there", size(short.Room))
	}
	if short.Need > short.Room+short.Room/8 {
		needs += fmt.Sprintf(" (about %s in all, to judge by its maps so far)", size(short.Need))
	}
	why := fmt.Sprintf("it does not fit on the disks at site %s, even with no other job's scratch: %s", s.name, needs)
	if short.Kept > short.Room/4 && short.Need <= short.Room+short.Kept {
		return fmt.Sprintf("%s. Other jobs' outputs and loaded tables take %s there: drop some with `braid drop`, or add disk space at %s, and retry the job", why, size(short.Kept), s.name)
	}
	return fmt.Sprintf("%s. Make the query read or keep fewer rows, or add disk space at %s and retry the job", why, s.name)
}

// blockedSite names a site that has too little space for the job, through no fault of the job's or another's.
func (w *Watch) blockedSite() (why string) {
	for i := range w.view.Live().All() {
		if s := w.sites[i]; s.shortage.State == order.Blocked && !w.isPatient() {
			return fmt.Sprintf("the disks at site %s are full, or their nodes are down: jobs have %s there, and finished outputs and loaded tables take %s; "+
				"add space, bring the nodes back, or drop outputs or partitions there (`braid drop --table TABLE --partition OLD --site %[1]s`) "+
				"and `braid retry` the open jobs on that table, which keep the rows that they pinned", s.name, size(s.shortage.Room), size(s.shortage.Kept))
		}
	}
	return w.disks.excuse
}

// WaitsForDisk names a site where the job waits for other jobs to give up space.
func (w *Watch) WaitsForDisk() (why string) {
	for i := range w.view.Live().All() {
		s := w.sites[i]
		switch short := s.shortage; {
		case short.State == order.Evicted && short.Need == 0:
			return fmt.Sprintf("it waits for disk at site %s, where a more urgent job has run short", s.name)
		case short.State == order.HeldBack, short.State == order.Evicted:
			return fmt.Sprintf("it waits for disk at site %s: it needs about %s of the %s that jobs share there, and more urgent jobs go first",
				s.name, size(short.Need), size(short.Room))
		case short.State == order.Exhausted, short.State == order.TooLarge, w.config.Atlas.Bulletin(s.name).Full && (s.usage.Total() > 0 || w.router.Report().IsStranded()):
			return fmt.Sprintf("it waits for disk at site %s, where every disk is full", s.name)
		}
	}
	return ""
}

// LacksRoom reports whether some live site can take none of the job's files just now.
func (w *Watch) LacksRoom() bool {
	return slices.ContainsFunc(slices.Collect(w.view.Live().All()), func(site int) bool { return !w.router.HasRoom(site) })
}

func size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }
