package job

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"braid/internal/order"
	"braid/internal/piece"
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
}

// hear takes what a report says of its site's disks.
func (w *diskWatch) hear(s *site, r order.Report, now time.Duration) {
	if r.Fresh {
		s.usage, s.shortage = order.Usage{}, order.Shortage{}
	}
	if r.Usage != nil {
		s.usage = *r.Usage
	}
	if r.Shortage != nil {
		s.shortage = *r.Shortage
		w.displaced = w.displaced || s.shortage.State == order.Evicted
	}
	if len(r.Holdings) > 0 {
		w.movedAt = now
	}
}

// hasRoom reports whether a site can take more of the job's files.
func (d *Driver) hasRoom(s *site) bool {
	return !d.Atlas.bulletin(s.name).Full && s.shortage.State != order.Evicted
}

// cannotFit says why the job will never fit on the disks, if that is known.
func (d *Driver) cannotFit() (why string) {
	allLive := d.liveSites().count() == len(d.sites)
	if allLive && d.disks.excuse != "" {
		d.disks.movedAt, d.disks.excuse = d.now, ""
	}
	d.disks.displaced = d.disks.displaced || d.Recall || !allLive
	for i, s := range d.sites {
		switch state := s.shortage.State; {
		case !s.live:
		case state == order.TooLarge:
			return doesNotFit(s)
		case state != order.Exhausted || d.now < d.disks.movedAt+d.patience():
		case d.canShun(i):
			d.shun(i)
		case allLive && d.canRestart(s):
			d.restart()
		case allLive:
			return doesNotFit(s)
		default:
			d.disks.excuse = fmt.Sprintf("it has filled the disks at site %s, and another site that could take some of its files is dark", s.name)
		}
	}
	return ""
}

// canShun reports whether a site may be full only because of where groups were placed. Placement
// goes by links and processors, so it may favour a site with small disks, or the only one that had
// not evicted the job. Beyond half the sites, moving the groups would only fill the rest.
func (d *Driver) canShun(i int) bool {
	shunned := len(d.sites) - len(d.unshunned())
	return !d.sites[i].shunned && 2*(shunned+1) <= len(d.sites) && slices.ContainsFunc(d.stages, func(st *stage) bool {
		return slices.ContainsFunc(st.groups, func(g *group) bool { return g.reducer == i || g.visited.has(i) || g.holders.has(i) })
	})
}

// shun has a site delete the job's scratch, and from then on leaves it only its own input to map.
func (d *Driver) shun(i int) {
	s := d.sites[i]
	s.shunned = true
	d.purge(s)
	for _, st := range d.stages {
		if st.underWay() && st.shareAt(i) >= 0 && slices.ContainsFunc(st.feed.Sources, func(from order.Source) bool { return len(from.Homes) > 0 }) {
			d.reset(st) // it is fed again, with the earlier stage's parts at other sites
		}
		for _, g := range st.groups {
			if g.route != nil {
				d.uncommit(st, g, fmt.Sprintf("the disks at %s were full", s.name))
			}
		}
		st.matching.clear()
	}
	d.net = nil
	d.startOver()
}

// canRestart reports whether a job that has exhausted a site might still fit if it ran alone from
// the start. That is not so if most of what it holds there is output, which would stay (rule 6).
func (d *Driver) canRestart(full *site) bool {
	return d.disks.displaced && !d.disks.restarted && full.usage.Scratch > full.usage.Synced
}

// restart gives up the job's scratch everywhere, and with it all choices of where to reduce. Only the
// first job in the order for disk is ever told that it has exhausted a site, so it is not evicted this time.
func (d *Driver) restart() {
	d.disks.restarted = true
	for _, s := range d.sites {
		s.shunned = false
		d.purge(s)
	}
	for _, st := range d.stages {
		d.reset(st)
	}
	d.net = nil
}

// purge has a site delete the job's scratch, once it is next told everything.
func (d *Driver) purge(s *site) {
	s.purges, s.shortage, s.told, d.disks.movedAt = s.purges+1, order.Shortage{}, 0, d.now
}

// unshunned lists the live sites that may still reduce.
func (d *Driver) unshunned() (sites []int) {
	for i, s := range d.sites {
		if s.live && !s.shunned {
			sites = append(sites, i)
		}
	}
	return sites
}

// mapsAt is the site where the next stage maps a final group.
func (d *Driver) mapsAt(g *group) piece.Site {
	home := g.home()
	if d.sites[home].shunned {
		if others := d.unshunned(); len(others) > 0 {
			home = others[g.number%len(others)]
		}
	}
	return d.sites[home].name
}

// patience is how long transfers and tasks at other sites may take to finish a group. A job
// that has run for long has long tasks, and more to lose by failing.
func (d *Driver) patience() time.Duration {
	const least, partOfLife = 5 * time.Second, 32
	var sending float64
	for _, st := range d.stages {
		for _, g := range st.groups {
			for _, h := range g.owes {
				if h.rate > 0 && (h.cover != 0 || g.holders != 0) { // a part that has not been made has only a guess for its size
					sending = max(sending, float64(h.size)/h.rate)
				}
			}
		}
	}
	return least + (d.now-d.began)/partOfLife + time.Duration(sending*float64(time.Second))
}

// doesNotFit gives the bytes, the site and the remedy.
func doesNotFit(s *site) string {
	short := s.shortage
	needs := fmt.Sprintf("it needs at least %s there, and has room for %s", size(short.Least), size(short.Room))
	switch {
	case short.State == order.TooLarge:
	case short.Least < short.Room-short.Room/8:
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
func (d *Driver) blockedSite() (why string) {
	for _, s := range d.sites {
		if s.live && s.shortage.State == order.Blocked && d.now >= d.disks.movedAt+d.patience() {
			return fmt.Sprintf("the disks at site %s are full, or their nodes are down: jobs have %s there, and finished outputs and loaded tables take %s; "+
				"add space, bring the nodes back, or drop outputs or partitions there (`braid drop --table TABLE --partition OLD --site %[1]s`) "+
				"and `braid retry` the open jobs on that table, which keep the rows that they pinned", s.name, size(s.shortage.Room), size(s.shortage.Kept))
		}
	}
	return d.disks.excuse
}

// waitsForDisk names a site where the job waits for other jobs to give up space.
func (d *Driver) waitsForDisk() (why string) {
	for _, s := range d.sites {
		switch short := s.shortage; {
		case !s.live:
		case short.State == order.Evicted && short.Need == 0:
			return fmt.Sprintf("it waits for disk at site %s, where a more urgent job has run short", s.name)
		case short.State == order.HeldBack, short.State == order.Evicted:
			return fmt.Sprintf("it waits for disk at site %s: it needs about %s of the %s that jobs share there, and more urgent jobs go first",
				s.name, size(short.Need), size(short.Room))
		case short.State == order.Exhausted, short.State == order.TooLarge, d.Atlas.bulletin(s.name).Full && (s.usage.Total() > 0 || d.isStranded()):
			return fmt.Sprintf("it waits for disk at site %s, where every disk is full", s.name)
		}
	}
	return ""
}

// isStranded reports whether some part of the output has no way to a second site.
func (d *Driver) isStranded() bool {
	if len(d.stages) == 0 { // it has yet to be planned
		return false
	}
	st := d.output()
	return st.isFinal() && slices.ContainsFunc(st.groups, func(g *group) bool { return !g.done && g.holders.count() < d.copies() && len(g.spread) == 0 })
}

// lacksRoom reports whether some live site can take none of the job's files just now.
func (d *Driver) lacksRoom() bool {
	return slices.ContainsFunc(d.sites, func(s *site) bool { return s.live && !d.hasRoom(s) })
}

func size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }
