package tabledb

// This file records what a follower lacks, so that jobs wait while it is behind or dead.
//
// A follower keeps a standby open: an announcement (announce.go) without partitions. No job waits for that, but it
// holds the site's watermark where it began, and it leaves a debt for the followed folders if nobody renews it. After
// each round the follower opens another. It has a loader's name to itself, so it also says which of that name's debts
// still stand.

import (
	"context"
	"slices"
	"time"

	"braid/internal/base/piece"
)

// IsStandby reports whether an open load only shows that a follower is running.
func IsStandby(l Load) bool { return l.Announces && len(l.Partitions) == 0 }

// A Report is what a follower says after a round. Found has its folders, which it owes if it falls silent.
type Report struct {
	Notice
	// Lacks is what it owes from now on.
	Lacks []Finding
	// Of its earlier debts these stay: unsearched paths by their first hashes, and the files of some partitions.
	KeptPaths      []uint64
	KeptPartitions []string
	// Epoch is the one in which it has compared its files with the site's. In any other it cannot know what it owes.
	Epoch Epoch
}

// An Epoch changes whenever a site may have forgotten loads that it had confirmed.
type Epoch uint64

// EpochAt gives the epoch of a position of the site's log.
func (in *Intake) EpochAt(at piece.Position) Epoch {
	const eraBits = 28
	return Epoch(uint64(at.Epoch())<<eraBits | in.Ledger.Voters.Era())
}

// RecordFollower records a report. One that comes late, after the follower's next, changes nothing.
func (in *Intake) RecordFollower(ctx context.Context, report Report) error {
	e := in.about(report.Table)
	return e.change(ctx, func(t *LogTxn) error {
		r, err := t.readCommand(report.Announcement)
		if err != nil || r.ended || r.Known != 0 {
			return err
		}
		a, err := t.readAccount()
		if err != nil {
			return err
		}
		if isLate, err := report.endEarlier(t); err != nil || isLate {
			return err
		}
		if report.Epoch == in.EpochAt(t.moment().position) {
			a.reduce(report.kept)
		}
		owed := func(found []Finding) Debt {
			found = withoutRestrictedNames(e.published.regions(), found)
			return debtOf(report.Run, byArguments, found, 0, func(string, FoundFile) bool { return true })
		}
		// No command may take these back as its own, as the standby would when it is given up.
		lacks := owed(report.Lacks).each(func(part OwedPart) OwedPart {
			part.Run = ""
			return part
		})
		if len(lacks.Parts) > 0 {
			if err := a.add("", lacks); err != nil {
				return err
			}
		}
		report.standBy(r, owed(report.Found))
		if !a.save() || !a.failed {
			t.commute()
		}
		return e.refuseIfRemoved()
	})
}

// endEarlier ends the follower's other standbys, unless one of them is newer.
func (report Report) endEarlier(t *LogTxn) (isLate bool, _ error) {
	earlier := Except(t.log.open, func(l Load) bool { return !IsStandby(l) || l.LoaderName != report.LoaderName })
	began := beginningOf(report.Announcement).position
	if slices.ContainsFunc(earlier, func(l Load) bool { return beginningOf(l.ID).position > began }) {
		return true, nil
	}
	for _, load := range earlier {
		r, err := t.readRun(load.ID)
		if err != nil {
			return false, err
		}
		r.end()
	}
	return false, nil
}

func (report Report) standBy(r *openRun, debt Debt) {
	load := Load{ID: r.id, Site: report.Loader.Site(), Loader: report.Loader, Began: time.Now().UTC(), Run: report.Run}
	load.Announces, load.Listed, load.Files, load.OwedMarks = true, true, piece.Name(load.ID), debt.marks()
	r.Debt, r.loads = debt, []Load{load}
	r.save()
	key := loadKey(r.t.log.Id, load.ID)
	r.t.Guard(key, 0)
	r.t.Put(key, load)
}

// kept gives what is left of a debt.
func (report Report) kept(d Debt) Debt {
	if d.Loader != report.LoaderName {
		return d
	}
	isKept, paths := overlapsAny(report.KeptPartitions), map[uint64]bool{}
	for _, path := range report.KeptPaths {
		paths[path] = true
	}
	return d.each(func(part OwedPart) OwedPart {
		if !isKept(part.Partition) {
			part.Files, part.Unlisted = nil, 0
		}
		part.Unsearched = Except(part.Unsearched, func(u Unsearched) bool {
			return len(u.Within) > 0 && !paths[u.Within[0]]
		})
		return part
	})
}
