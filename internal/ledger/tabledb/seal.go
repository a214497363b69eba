package tabledb

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/partition"
	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// Declare sets which sites feed a table, and whether its partitions need seals.
// The table need not have been loaded yet. Its date and its watermark are each set apart from the rest, and an empty declaration ends all.
func (l *Ledger) Declare(ctx context.Context, table string, d Declaration) error {
	if len(d.SealBy) > 0 && (len(d.Sites) == 0 || d.Irregular) {
		return fmt.Errorf("%w: a table that needs seals must name the sites that seal it, and cannot be irregular", core.ErrInvalid)
	}
	if d.Watermark.Column != "" && (len(d.SealBy) > 0 || d.Irregular) {
		return fmt.Errorf("%w: a watermark takes the place of --seal-by and of --irregular; give only one of the three", core.ErrInvalid)
	}
	return l.update(ctx, func(t *Txn) error {
		h, err := t.History(TableID(table))
		if err != nil {
			return err
		}
		through := h.Through
		if d.isEmpty() { // this is also how a time that was stated by mistake is taken back
			through = nil
		}
		d := d.after(h.Declaration)
		if slices.Equal(h.Sites, d.Sites) && slices.Equal(h.SealBy, d.SealBy) && h.Irregular == d.Irregular && h.Date == d.Date && h.Watermark == d.Watermark && len(h.Through) == len(through) {
			return nil
		}
		if !d.isEmpty() && len(d.Sites) == 0 && !h.Latest().exists() {
			return fmt.Errorf("table %s: %w; load it first", table, core.ErrNotFound)
		}
		if _, err := h.WholeInReach(); err != nil { // it is also how jobs are told to do without a dark site
			return err
		}
		for _, seal := range h.seals {
			if p, _ := period.Parse(seal.Partition); d.Watermark.Column != "" && p.Name == seal.Partition {
				continue // a seal of a date alone states a watermark
			}
			if name, _ := d.sealName(seal.Partition); name != seal.Partition && (len(d.SealBy) > 0 || len(h.SealBy) > 0) {
				return fmt.Errorf("%w: table %s already has seals such as %s, which --seal-by %q does not fit; check its spelling. "+
					"If the table is to have other partitions, drop those partitions first, which takes their rows too, and load them again afterwards", core.ErrInvalid, table, seal.Partition, strings.Join(d.SealBy, ","))
			}
		}
		h.Name, h.Declaration, h.Through = cmp.Or(h.Name, table), d, through
		t.Advance(h.Head)
		return nil
	})
}

// after gives what holds once d has followed an older declaration.
func (d Declaration) after(old Declaration) Declaration {
	if d.isEmpty() {
		return d
	}
	if len(d.Sites) == 0 && !d.Irregular {
		if d.Sites = old.Sites; d.Watermark.Column == "" {
			d.SealBy, d.Irregular = old.SealBy, old.Irregular
		}
	}
	if d.Date = cmp.Or(d.Date, old.Date); len(d.SealBy) == 0 && !d.Irregular {
		d.Watermark = cmp.Or(d.Watermark, old.Watermark)
	}
	return d
}

func (d Declaration) isEmpty() bool {
	return len(d.Sites) == 0 && !d.Irregular && d.Date == "" && d.Watermark.Column == ""
}

func sealKey(table string, s Seal) string {
	return SealPrefix + TableID(table) + "/" + string(s.Site) + "/" + s.Partition
}

// unseal deletes some seals of a table whose version is guarded, and gives the rest. There may be more than a write has operations.
func unseal(t *Txn, h History, goes func(Seal) bool) (rest []Seal) {
	keys := make(map[string]bool, len(h.seals))
	for _, seal := range h.seals {
		key := sealKey(h.Name, seal)
		if keys[key] = goes(seal); !keys[key] {
			rest = append(rest, seal)
		}
	}
	t.DeleteAmong(keys)
	return rest
}

// Seal records that this site has loaded all of a partition, which may be nothing.
// The site can load no more into it, unless the partition is dropped. It is refused after a load into the partition
// has failed, since a script that loads and then seals may not have looked at the load's exit code.
func (in *Intake) Seal(ctx context.Context, table, partition string) error {
	return in.about(table).seal(ctx, partition, false)
}

// SealDespiteFailure is Seal for a site that means to do without the files of a failed load.
func (in *Intake) SealDespiteFailure(ctx context.Context, table, partition string) error {
	return in.about(table).seal(ctx, partition, true)
}

func (e *errand) seal(ctx context.Context, partition string, despiteFailure bool) error {
	return e.deliver(ctx, func(t *LogTxn, h History) error {
		name, err := h.Latest().checkSeal(partition)
		seal := Seal{e.Site(), name}
		if err != nil || slices.Contains(h.seals, seal) {
			return err
		}
		a, err := t.readAccount()
		if err != nil {
			return err
		}
		now := a.table()
		if open, found := now.stillLoading(seal); found {
			return fmt.Errorf("%w: %s of table %s cannot be sealed before %s has ended; seal it then", core.ErrLoading, name, e.table, open.ID)
		}
		covers, newest := now.shutOutBy(seal), seal.lastLoadIn(now)
		if slices.ContainsFunc(now.Failures(seal.Site), func(s FailedLoad) bool { return slices.ContainsFunc(s.Partitions, covers) }) {
			if newest = max(newest, t.log.headRevision); !despiteFailure {
				return fmt.Errorf("%w: a load into %s failed at %s, and its files have not been loaded since; load them first, or seal with --despite-failure to do without them", core.ErrInvalid, name, seal.Site)
			}
		}
		event := Event{Sealed: name, Judged: h.Version}
		a.h = h.with(seal.Site, event)
		a.strikeSettled()
		a.save()
		t.GuardAll()
		t.putEvent(event)
		return t.CheckSentAfter(newest)
	})
}

// deliver runs a change by which the site says how far it has come.
func (e *errand) deliver(ctx context.Context, change func(*LogTxn, History) error) error {
	e.catchUp(ctx)
	return e.change(ctx, func(t *LogTxn) error {
		if t.log.Log.Gate.IsShut() {
			return errShut
		}
		h, err := t.siteView()
		if err != nil {
			return err
		} else if err := checkFeeds(h, e.table, e.Site()); err != nil {
			return err
		}
		return change(t, h)
	})
}

// checkFeeds fails unless the table exists, and the site may deliver rows to it.
func checkFeeds(h History, table string, site piece.Site) error {
	if !h.Latest().exists() {
		return fmt.Errorf("table %s: %w; `braid tables` lists them", table, core.ErrNotFound)
	}
	if len(h.Sites) > 0 && !slices.Contains(h.Sites, site) {
		return fmt.Errorf("%w: table %s is declared for %v, not for %s", core.ErrInvalid, table, h.Sites, site)
	}
	return nil
}

// shutOutBy gives the test of whether files that are owed to a partition, which may be known only in part, could fall under a seal.
func (t Table) shutOutBy(seal Seal) func(partition string) bool {
	sealed := sealedBy(t.Declaration, typesOf(t), []Seal{seal}, seal.Site)
	return func(partition string) bool { return sealed(partition) || Overlap(seal.Partition, partition) }
}

// lastLoadIn is a position by which the site's log had confirmed all the loads that a seal would cover.
func (seal Seal) lastLoadIn(t Table) (position int64) {
	covers := t.shutOutBy(seal)
	for _, load := range slices.Backward(t.Loads) { // the newest first, so that few names are read
		if last := int64(load.Positions.Last); load.Site == seal.Site && load.Origin() == seal.Site && last > position && slices.ContainsFunc(load.Partitions, func(p Partition) bool { return covers(p.Name) }) {
			position = last
		}
	}
	return position
}

// stillLoading finds an open load that a seal would shut out, so that jobs took the partition for complete without it.
// One whose files a later try has committed is only waiting to be given up.
func (t Table) stillLoading(seal Seal) (Load, bool) {
	covers := t.shutOutBy(seal)
	for _, open := range t.Loading {
		retried := func(load Load) bool { return load.Site == open.Site && load.Repeats(open.ID, open.Files) }
		if open.Site == seal.Site && !open.Healed && slices.ContainsFunc(open.Partitions, func(p Partition) bool { return covers(p.Name) }) && !slices.ContainsFunc(t.Loads, retried) {
			return open, true
		}
	}
	return Load{}, false
}

// checkSeal gives the name under which a partition is sealed. A table is sealed by
// the columns that were declared or, without a declaration, by its date.
func (t Table) checkSeal(partition string) (string, error) {
	if len(t.SealBy) > 0 {
		name, ok := t.sealName(partition)
		if !ok || len(name) != len(partition) {
			return "", fmt.Errorf("%w: table %s is sealed by %v; write the partition as %s=VALUE", core.ErrInvalid, t.Name, t.SealBy, t.SealBy[0])
		}
		return name, nil
	}
	sealed, dated := period.Parse(partition)
	example := ""
	for _, load := range slices.Backward(typicalLoads(t)) { // sites may differ in their layouts
		for _, p := range slices.Backward(load.Partitions) {
			own, _ := period.Parse(p.Name)
			if example = cmp.Or(example, own.Name); dated && sealed.Name == partition && hasDateColumns(p.Name, sealed.Columns()) {
				return partition, nil
			}
		}
	}
	if example == "" {
		return "", fmt.Errorf("%w: table %s is not partitioned by date; to seal it, first declare its sites and partition columns", core.ErrInvalid, t.Name)
	}
	return "", fmt.Errorf("%w: table %s is sealed by its date alone; write the partition as in %s", core.ErrInvalid, t.Name, example)
}

// hasDateColumns reports whether each of some columns holds a partition's date, a part of that, or a second date.
func hasDateColumns(partition string, columns period.Columns) bool {
	var dates period.Columns
	for _, name := range append(strings.Split(partition, "/"), partition) {
		p, _ := period.Parse(name)
		dates = append(dates, p.Columns()...)
	}
	return len(Except(columns, dates.Has)) == 0
}

// sealedBy gives the test of whether a site has sealed a partition.
func sealedBy(d Declaration, types partition.Types, seals []Seal, site piece.Site) func(partition string) bool {
	if len(d.SealBy) > 0 {
		sealed := types.Set()
		for _, seal := range seals {
			if seal.Site == site {
				sealed.Add(seal.Partition)
			}
		}
		return func(partition string) bool {
			name, ok := d.sealName(partition)
			return ok && sealed.Has(name)
		}
	}
	var periods []period.Period
	for _, seal := range seals {
		if seal.Site != site {
			continue
		}
		if p, ok := period.Parse(seal.Partition); ok {
			periods = append(periods, p)
		}
	}
	return func(partition string) bool {
		// Reading a name is slow and a site has many seals, so it is read once for those that are spelled alike.
		var like, p period.Period
		return slices.ContainsFunc(periods, func(seal period.Period) bool {
			if !seal.HasColumnsOf(like) {
				like, p = seal, seal.ReadAlike(partition)
			}
			return p.Name != "" && seal.Contains(p)
		})
	}
}

// coversAny gives the test of whether a seal covers one of the partitions that are listed for its site. It is sealedBy for many
// seals, and reads each name once for those that are spelled alike.
func (h Head) coversAny(partitions map[piece.Site][]string) func(Seal) bool {
	if len(h.SealBy) > 0 {
		covering, types := map[Seal]bool{}, h.types()
		for site, names := range partitions {
			for _, partition := range names {
				name, ok := h.sealName(partition)
				covering[Seal{site, types.Key(name)}] = ok
			}
		}
		return func(seal Seal) bool { return covering[Seal{seal.Site, types.Key(seal.Partition)}] }
	}
	var site piece.Site
	var like period.Period
	var periods []period.Period
	return func(seal Seal) bool {
		sealed, dated := period.Parse(seal.Partition)
		if dated && (seal.Site != site || !sealed.HasColumnsOf(like)) {
			site, like, periods = seal.Site, sealed, nil
			for _, partition := range partitions[site] {
				periods = append(periods, sealed.ReadAlike(partition))
			}
		}
		return dated && slices.ContainsFunc(periods, func(p period.Period) bool { return p.Name != "" && sealed.Contains(p) })
	}
}

// SealedAt gives the test of whether a site has sealed one of the table's partitions.
func (t Table) SealedAt(site piece.Site) func(partition string) bool {
	return sealedBy(t.Declaration, typesOf(t), t.Seals, site)
}

// DeclaredAfter gives the table's declared sites once one of them has been removed. If that was the last to seal it,
// the heirs that hold its rows take its place, and its seals. Without an heir nobody can load the table until it is declared again.
func (h History) DeclaredAfter(t *Txn, removed piece.Site) []piece.Site {
	sites := Except(h.Sites, func(site piece.Site) bool { return site == removed })
	if len(sites) > 0 || len(h.Sites) == 0 || len(h.SealBy) == 0 {
		return sites
	}
	for _, load := range h.Latest().Loads {
		wasItsOwn := load.Origin() == removed || slices.Contains(load.HeldBy, removed)
		if wasItsOwn && load.Site != removed && !slices.Contains(sites, load.Site) {
			sites = append(sites, load.Site)
		}
	}
	for _, seal := range h.seals {
		for i := 0; i < len(sites) && seal.Site == removed; i++ {
			t.Put(sealKey(h.Name, Seal{sites[i], seal.Partition}), Seal{sites[i], seal.Partition})
		}
	}
	slices.Sort(sites)
	return sites
}

// checkHasSealer keeps a table whose last declared site has been removed from taking rows that no job would wait for.
func (h History) checkHasSealer() error {
	if len(h.SealBy) == 0 || len(h.Sites) > 0 {
		return nil
	}
	return fmt.Errorf("%w: table %s needs seals, and the last site that was declared for it has been removed; first run "+
		"`braid declare %[2]s --sites SITE --seal-by %s`", core.ErrInvalid, h.Name, strings.Join(h.SealBy, ","))
}
