package tabledb

// This file drops a table's old partitions by their dates, if the table has a retention policy.
//
// Expiry is an ordinary drop, so a job that has pinned the rows keeps them until it ends. It differs in
// what it leaves. The head keeps bounds on all that has expired, so that a job whose filters reach there
// can say so. And it leaves nothing for each load or day: their seals and the proofs of their death go too.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
	"braid/internal/ledger/core"
)

const (
	// longestRetention, in days, is a century.
	longestRetention = 36_500
	// expiredAtOnce keeps a write to about a megabyte, when a policy is first set on years of loads.
	expiredAtOnce = 200
	// expiredMonths adds 2 KB or so to the head. Older months are merged, which makes their bounds looser.
	expiredMonths = 4
	// goneSpans is a year of working weeks. Older spans are merged, and the days between them then count as expired.
	goneSpans = 52
)

// Retention is a table's policy, and what it has dropped.
type Retention struct {
	// Days is how many whole days are kept. Zero keeps all.
	Days int `cbor:"Days,omitempty"`
	// By has the columns that give a partition's date. They are fixed with the policy, so that no later load can change what it means.
	By period.Columns `cbor:"By,omitempty"`
	// Expired has a stand-in for the rows of each month that have expired, the oldest first. It has
	// bounds that hold for all of them, and the newest of their dates as its Partition.
	Expired []piece.Split `cbor:"Expired,omitempty"`
	// Gone has the days on which rows have expired, the oldest first, and Began the oldest partition that each site has lost,
	// by expiry or by a drop at all sites.
	Gone  []span                `cbor:"Gone,omitempty"`
	Began map[piece.Site]string `cbor:"Began,omitempty"`
	// PassedOver has those of the days whose files a load left out. They were never read, so Expired has no bounds on their rows.
	PassedOver []span `cbor:"PassedOver,omitempty"`
	// Advanced is the table's version when the newest of those dates expired. Reopened says that the policy has been
	// lengthened or ended since, so that they can be loaded again.
	Advanced int64 `cbor:"Advanced,omitempty"`
	Reopened bool  `cbor:"Reopened,omitempty"`
	// Horizon is the time by which a partition had to have ended, by all its dates, when rows last expired.
	Horizon time.Time `cbor:"Horizon,omitzero"`
	// Skipped has the nights that each site owed when the horizon passed them, if a second date may have kept their rows.
	Skipped map[piece.Site][]string `cbor:"1,keyasint,omitempty"`
	// Lacking has the partitions of usual labels that each site owed then, since the days that showed the habit may be gone.
	Lacking map[piece.Site][]string `cbor:"300,keyasint,omitempty"`
	// DayFiles counts each site's files, and DayRows sums up weightedRows, of the newest days that have expired,
	// by their numbers since 1970. Both leave out what expired under disk format 10 or less.
	DayFiles map[piece.Site]map[int64]int64 `cbor:"2,keyasint,omitempty"`
	DayRows  map[int64]int64                `cbor:"3,keyasint,omitempty"`
	// DayContents sums up the Contents of those files, for the days of which all had it.
	DayContents map[piece.Site]map[int64]uint32 `cbor:"4,keyasint,omitempty"`

	back func() map[time.Time]bool // the days that have been; nil unless Reopened
}

// A span is some whole days. From is in it, and To is not.
type span struct {
	From time.Time `cbor:"From"`
	To   time.Time `cbor:"To"`
}

const wholeDay = 24 * time.Hour

func (r Retention) newest() (p period.Period) {
	if len(r.Expired) > 0 {
		p, _ = period.Parse(r.Expired[len(r.Expired)-1].Partition)
	}
	return p
}

// HasExpired reports whether a partition's date is no later than one that has expired, no other date of it would
// keep it, and no site has loaded it since.
func (r Retention) HasExpired(partition string) bool {
	if len(r.Expired) == 0 {
		return false
	}
	p, dated := r.By.Parse(partition)
	if !dated || p.End.After(r.newest().End) || r.back != nil && r.back()[p.Start.Truncate(wholeDay)] {
		return false
	}
	newestEnd, _ := r.By.LatestEnd(r.newest().Name)
	return r.endsBy(partition, slices.MaxFunc([]time.Time{r.Horizon, newestEnd}, time.Time.Compare))
}

// hasAllDates gives the test of whether a name has every date that the table's partitions have. What is owed may be known by
// its first date alone, and may then be kept by any second one.
func (t Table) hasAllDates() func(partition string) bool {
	others := sync.OnceValue(func() (columns period.Columns) {
		by := t.DateColumns()
		for _, load := range typicalLoads(t) {
			rest := slices.DeleteFunc(strings.Split(load.Partitions[0].Name, "/"), func(term string) bool { return by.Has(layout(term)) })
			if p, dated := period.Parse(strings.Join(rest, "/")); dated && !p.MayBeAnID() {
				columns = append(columns, slices.DeleteFunc(p.Columns(), columns.Has)...)
			}
		}
		return columns
	})
	return func(partition string) bool {
		own := period.Columns(strings.Split(layout(partition), "/"))
		return !slices.ContainsFunc(others(), func(column string) bool { return !own.Has(column) })
	}
}

// OwedInVain gives the test of whether files that are owed to a partition, which may be known only in part, have expired.
func (t Table) OwedInVain() func(partition string) bool {
	whole := t.hasAllDates()
	return func(partition string) bool { return t.Retention.HasExpired(partition) && whole(partition) }
}

// Given tells the policy of the table's loads.
func (r Retention) Given(loads []Load) Retention {
	if !r.Reopened {
		return r
	}
	r.back = sync.OnceValue(func() map[time.Time]bool {
		back, end := map[time.Time]bool{}, r.newest().End
		for _, load := range loads {
			for _, partition := range load.Partitions {
				if p, dated := r.By.Parse(partition.Name); dated && partition.HasTrueRows() && load.FirstVersion() > r.Advanced {
					for day := p.Start.Truncate(wholeDay); day.Before(p.End) && day.Before(end); day = day.Add(wholeDay) {
						back[day] = true
					}
				}
			}
		}
		return back
	})
	return r
}

// SomeAreBack reports whether a date that had expired has been loaded since. Expired then says too much.
func (r Retention) SomeAreBack() bool { return r.back != nil && len(r.back()) > 0 }

// StillGone names the periods that have expired and have not been loaded since, at most one for each hour.
func (r Retention) StillGone() []string { return r.stillGoneOf(r.Gone) }

// NeverLoaded names those of them that were passed over.
func (r Retention) NeverLoaded() []string { return r.stillGoneOf(r.PassedOver) }

func (r Retention) stillGoneOf(spans []span) []string {
	return Except(r.periodsOf(spans), func(name string) bool {
		if r.back == nil {
			return false
		}
		p, _ := r.By.Parse(name)
		return r.back()[p.Start.Truncate(wholeDay)]
	})
}

func (r Retention) periodsOf(spans []span) (partitions []string) {
	like := r.newest()
	for _, gone := range spans {
		for at := gone.From.UTC(); at.Before(gone.To); {
			p := like.At(at)
			partitions = append(partitions, p.Name)
			at = slices.MaxFunc([]time.Time{p.End, at.Add(time.Hour)}, time.Time.Compare)
		}
	}
	return partitions
}

// endsBy reports whether a partition is older than a horizon, however its name is read.
func (r Retention) endsBy(partition string, horizon time.Time) bool {
	end, dated := r.By.LatestEnd(partition)
	return dated && !end.After(horizon)
}

// Retain sets for how many days a table keeps its partitions. Zero keeps them for ever. A mistyped
// number could delete nearly all of a table, so it takes dropNow to make rows expire that are kept so far.
func (l *Ledger) Retain(ctx context.Context, table string, days int, dropNow bool) error {
	if days < 0 || days > longestRetention {
		return fmt.Errorf("%w: a table can be kept for 1 to %d days, or for ever", core.ErrInvalid, longestRetention)
	}
	return l.update(ctx, func(t *Txn) error {
		h, err := t.History(TableID(table))
		now := h.Latest()
		switch {
		case err != nil:
			return err
		case !now.exists():
			return fmt.Errorf("table %s: %w; `braid tables` lists them", table, core.ErrNotFound)
		}
		today, err := t.Stamp(time.Now()) // a clock that is behind would find nothing due, and ask for no dropNow
		if err != nil {
			return err
		}
		old := h.Retention
		if days > 0 {
			now.Retention.By = nil
			h.Retention.By = now.DateColumns()
			now.Retention.By = h.Retention.By
		}
		due, sameColumns := now.expiring(now.horizon(days, today)), slices.Equal(old.By, h.Retention.By)
		needsConsent := days > 0 && !dropNow && (old.Days == 0 || days < old.Days || !sameColumns)
		switch {
		case old.Days == days && sameColumns:
			return nil
		case days > 0 && len(now.Loads) > 0 && len(now.Periods()) == 0:
			return fmt.Errorf("%w: table %s has no loaded partition with a date, such as day=2027-01-04, so nothing would ever expire", core.ErrInvalid, table)
		case len(due) > 0 && needsConsent:
			return fmt.Errorf("%w: keeping %d days would at once drop %d rows of table %s, all from before %s by %s, for good; if that is meant, add --drop-now",
				core.ErrInvalid, days, sumOf(due).Rows, table, now.horizon(days, today).Format(time.DateOnly), strings.Join(h.Retention.By, "/"))
		}
		if _, err := h.Whole(); err != nil && needsConsent { // the rows that would go may be in a site's unpublished loads
			return err
		}
		h.Retention.Days, h.Retention.Reopened = days, len(old.Expired) > 0 && (old.Reopened || days == 0 || days > old.Days)
		t.extend(h.Head)
		return nil
	})
}

func sumOf(loads []Load) (sum Partition) {
	for _, load := range loads {
		sum = sum.plus(load.Sum())
	}
	return sum
}

// DateColumns gives the columns by which the table's partitions expire: those that were fixed with its policy or, if
// it had no dates then, those that it has now.
func (t Table) DateColumns() period.Columns {
	if len(t.Retention.By) > 0 {
		return t.Retention.By
	}
	var names []string
	for _, load := range typicalLoads(t) {
		if !load.IsAttached() {
			names = append(names, PartitionNames(load.Partitions)...)
		}
	}
	return period.ColumnsOf(names)
}

// Periods gives the period of each dated partition that was loaded. Attached files are not braid's to delete.
func (t Table) Periods() map[string]period.Period {
	periods, undated, by := map[string]period.Period{}, map[string]bool{}, t.DateColumns()
	for _, load := range typicalLoads(t) {
		for _, partition := range load.Partitions {
			if _, seen := periods[partition.Name]; seen || undated[partition.Name] || load.IsAttached() {
				continue
			}
			if p, dated := by.Parse(partition.Name); dated {
				periods[partition.Name] = p
			} else {
				undated[partition.Name] = true
			}
		}
	}
	return periods
}

// horizon is the time by which a partition must have ended to expire, if so many days are kept. It is zero if none can.
//
// The days are counted back from the last midnight, or from the end of the table's newest partition with rows if that is earlier.
// So neither a clock that is years ahead, nor a mistyped date, nor an export that has stopped or leaves only headers can empty a table alone.
func (t Table) horizon(days int, now time.Time) time.Time {
	if days == 0 {
		return time.Time{}
	}
	var newest time.Time
	periods := t.Periods()
	for _, load := range typicalLoads(t) {
		for _, partition := range load.Partitions {
			if p := periods[partition.Name]; partition.HasTrueRows() && !load.IsAttached() && p.End.After(newest) && !p.Start.After(now) {
				newest = p.End
			}
		}
	}
	if newest.IsZero() {
		return newest
	}
	return slices.MinFunc([]time.Time{newest, now}, time.Time.Compare).UTC().Truncate(24*time.Hour).AddDate(0, 0, -days)
}

// expiring lists the loads that have partitions from before a horizon, with only those.
func (t Table) expiring(horizon time.Time) (loads []Load) {
	t.Retention.By = t.DateColumns()
	periods := t.Periods()
	due := func(p Partition) bool {
		at, dated := periods[p.Name]
		return dated && !at.End.After(horizon) && t.Retention.endsBy(p.Name, horizon)
	}
	for i := range t.Loads {
		if load := &t.Loads[i]; !load.IsAttached() && slices.ContainsFunc(load.Partitions, due) {
			loads = append(loads, load.Only(due))
		}
	}
	return loads
}

// outlasting lists the partitions from before a horizon that a second date keeps, once for each site that has a seal.
func (t Table) outlasting(horizon time.Time) map[piece.Site][]string {
	t.Retention.By = t.DateColumns()
	var kept []string
	periods, bySite := t.Periods(), map[piece.Site][]string{}
	for _, load := range t.Loads {
		for _, p := range load.Partitions {
			if at, dated := periods[p.Name]; dated && !at.End.After(horizon) && !t.Retention.endsBy(p.Name, horizon) {
				kept = append(kept, p.Name)
			}
		}
	}
	for _, seal := range t.Seals {
		bySite[seal.Site] = kept
	}
	return bySite
}

// timeOfLoads is the time by which a load leaves out a table's expired files. This node's clock may be ahead, so unless most
// clocks agree, it is the time that they had reached when the table's rows last expired.
func timeOfLoads(ctx context.Context, l *Ledger, r Retention) time.Time {
	if r.Days == 0 || l.ClusterClock.Read == nil || l.CheckClock(ctx) == nil && l.IsSureOfTime() {
		return l.Now()
	}
	return slices.MinFunc([]time.Time{r.Horizon.AddDate(0, 0, r.Days), time.Now()}, time.Time.Compare)
}

// wouldExpire gives the test of whether a partition would expire at once.
func (t Table) wouldExpire(now time.Time) func(partition string) bool {
	horizon := t.horizon(t.Retention.Days, now)
	if horizon.IsZero() {
		return func(string) bool { return false }
	}
	t.Retention.By = t.DateColumns()
	return func(partition string) bool { return t.Retention.endsBy(partition, horizon) }
}

// passOverExpired leaves out the files that would expire at once. A loader that is given a whole
// folder every night would otherwise bring back all that has expired, every night.
func (t Table) passOverExpired(sources []Source, now time.Time) (kept []Source, notes []string) {
	isOld := t.wouldExpire(now)
	kept = slices.DeleteFunc(slices.Clone(sources), func(s Source) bool { return isOld(s.Partition) })
	if old := len(sources) - len(kept); old > 0 {
		notes = append(notes, fmt.Sprintf("%d of the files were passed over, since table %s keeps %d days and they are from before %s; see `braid retain`",
			old, t.Name, t.Retention.Days, t.horizon(t.Retention.Days, now).Format(time.DateOnly)))
	}
	return kept, notes
}

// stillToReplace leaves out of a replacement the partitions whose files were all passed over, and whose rows are all about to expire.
// It has no rows to put in their place, and only expiry records them as gone.
func stillToReplace(t Table, site piece.Site, offer Offer, now time.Time) []string {
	isOld, named, expiring, lasting := t.wouldExpire(now), offer.types.Set(offer.Replace...), offer.types.Set(), offer.types.Set()
	partitions := PartitionsOf(offer.Sources, nil)
	for _, load := range t.within(site, offer.Replace...) {
		partitions = append(partitions, load.Partitions...)
	}
	for _, p := range partitions {
		set := lasting
		if isOld(p.Name) {
			set = expiring
		}
		for _, name := range named.Covering(p.Name) {
			set.Add(name)
		}
	}
	return Except(offer.Replace, func(name string) bool { return expiring.Has(name) && !lasting.Has(name) })
}

// notePassedOver records as expired those of a site's partitions that a load passes over. Otherwise
// a job that asks for their dates would take them for empty. On most nights it has nothing to write.
func (l *Ledger) notePassedOver(ctx context.Context, table Table, site piece.Site, partitions []Partition, now time.Time) error {
	if _, changed := table.passingOver(site, partitions, now); !changed {
		return nil
	}
	return l.update(ctx, func(t *Txn) error {
		h, err := t.History(TableID(table.Name))
		if r, changed := h.Latest().passingOver(site, partitions, now); err == nil && changed {
			r.Skipped = skippedBy(h.Latest(), r.Horizon, now)
			if r, err = withAwaited(t, r.withOwed(h.Latest()), h.Latest(), now); err != nil {
				return err
			}
			h.Retention, h.Retention.back = r, nil
			t.extend(h.Head)
		}
		return err
	})
}

func (t Table) passingOver(site piece.Site, partitions []Partition, now time.Time) (r Retention, changed bool) {
	isOld := t.wouldExpire(now)
	skipped := Except(partitions, func(p Partition) bool { return !isOld(p.Name) })
	if len(skipped) == 0 {
		return r, false
	}
	r = t.Retention
	r.By, r.Horizon = t.DateColumns(), t.horizon(r.Days, now)
	unknown := r.neverRead(site, skipped, t.Loads, t.expiring(r.Horizon))
	if offered := PartitionNames(partitions); !t.offersInheritedHistory(site, offered) {
		r = r.withBegan(site, r.datesOf(slices.DeleteFunc(PartitionNames(skipped), t.mistypedAt(site, offered...))))
	}
	r.PassedOver = r.withDays(r.PassedOver, unknown)
	return r.afterExpiryOf(Load{Site: site, Partitions: unknown}, t.Columns, t.Version), len(unknown) > 0 || r.Began[site] != t.Retention.Began[site]
}

// Expire applies every table's retention policy, and sums up by table what it dropped.
func (l *Ledger) Expire(ctx context.Context, now time.Time) (map[string]Partition, error) {
	tables, err := view(ctx, l.Local(), (*Txn).Histories)
	dropped := map[string]Partition{}
	for _, h := range tables {
		for more := h.Retention.Days > 0; more && err == nil; {
			var loads []Load
			err = l.updateIfDue(ctx, func(t *Txn) (err error) {
				loads, err = t.expire(h.Id, now)
				return err
			})
			if len(loads) > 0 && err == nil {
				dropped[h.Name] = dropped[h.Name].plus(sumOf(loads))
			}
			more = len(loads) == expiredAtOnce
		}
	}
	return dropped, err
}

func (t *Txn) expire(table string, now time.Time) ([]Load, error) {
	h, err := t.History(table)
	horizon := h.Latest().horizon(h.Retention.Days, now)
	if err != nil || horizon.IsZero() {
		return nil, err
	}
	before := h.Latest()
	loads := before.expiring(horizon)
	loads = loads[:min(len(loads), expiredAtOnce)]
	h.Retention.By, h.Retention.Horizon = h.Latest().DateColumns(), horizon
	h.LastDropped = maps.Collect(maps.All(h.LastDropped))                                     // a copy, even of none
	mistyped := sync.OnceValue(func() func(string) bool { return h.Latest().mistypedAt("") }) // jobs went by all sites' dates until now
	var uncounted func(Load) Load
	h.Retention, uncounted = h.Retention.recounted(before.Loads)
	for _, load := range loads {
		record, _ := h.Load(load.ID)
		t.DropFrom(h, record, func(p Partition) bool { return load.Has(p.Name) })
		if real := slices.DeleteFunc(load.uncorrected(), mistyped()); len(real) > 0 {
			h.LastDropped[load.Origin()] = max(h.LastDropped[load.Origin()], slices.Max(real))
			h.Retention = h.Retention.withBegan(load.Origin(), h.Retention.datesOf(real))
		}
		h.Retention = h.Retention.counting(uncounted(load)).afterExpiryOf(load, h.Latest().Columns, h.Version)
		if begun := versionIn(load.ID); begun < h.Version { // or else the id is forged
			h.BegunBefore = max(h.BegunBefore, begun)
		}
	}
	guardsRows := sync.OnceValue(func() func(Seal) bool { return h.coversAny(h.Latest().outlasting(horizon)) })
	for _, seal := range h.seals {
		if len(t.Writes) < 2*expiredAtOnce && h.Retention.endsBy(seal.Partition, horizon) && h.Retention.HasExpired(seal.Partition) && !guardsRows()(seal) {
			t.Delete(sealKey(h.Name, seal))
		}
	}
	if len(t.Writes) > 0 {
		if h.Retention, err = withAwaited(t, h.Retention.withOwed(before), before, now); err != nil {
			return nil, err
		}
		h.Retention.Skipped = skippedBy(before, horizon, now)
		t.Delete(GonePrefix+loadIDsFrom(table, 0), clientv3.WithRange(GonePrefix+loadIDsFrom(table, h.BegunBefore)))
		t.Advance(h.Head)
	}
	return loads, nil
}

// afterExpiryOf records that a load's partitions have expired.
func (r Retention) afterExpiryOf(load Load, columns []piece.Column, version int64) Retention {
	before := r.newest().End
	if r.Expired = r.withExpired(columns, load); r.newest().End.After(before) {
		r.Advanced, r.Reopened = version, false
	}
	r.Gone = r.withDays(r.Gone, load.Partitions)
	return r
}

// withOwed records as passed over the days of a table's failed loads that r settles. They hold no job from now on, and must not seem empty.
func (r Retention) withOwed(t Table) Retention {
	owed := owedPartitions(t.OpenFailedLoads())
	t.Retention = r.Given(t.Loads)
	still := ScopeOf(owedPartitions(t.OpenFailedLoads()))
	var settled []Partition
	for _, name := range Except(owed, still.Has) {
		settled = append(settled, Partition{Name: name})
	}
	r.Gone, r.PassedOver = r.withDays(r.Gone, settled), r.withDays(r.PassedOver, settled)
	return r
}

// withDays adds the days of some partitions to a list of spans.
func (r Retention) withDays(spans []span, partitions []Partition) (merged []span) {
	spans = slices.Clone(spans)
	for _, partition := range partitions {
		p, _ := r.By.Parse(partition.Name)
		spans = append(spans, span{p.Start.Truncate(wholeDay), p.End.Add(wholeDay - 1).Truncate(wholeDay)})
	}
	slices.SortFunc(spans, func(a, b span) int { return a.From.Compare(b.From) })
	for _, s := range spans {
		if last := len(merged) - 1; last < 0 || s.From.After(merged[last].To) {
			merged = append(merged, s)
		} else if s.To.After(merged[last].To) {
			merged[last].To = s.To
		}
	}
	if extra := len(merged) - goneSpans; extra > 0 {
		merged = slices.Replace(merged, 0, extra+1, span{merged[0].From, merged[extra].To})
	}
	return merged
}

// withBegan notes where a site's history begins, if it has lost a partition that is older than any before.
func (r Retention) withBegan(site piece.Site, partitions []string) Retention {
	r.Began = maps.Collect(maps.All(r.Began)) // a copy, even of none
	began, known := period.Parse(r.Began[site])
	for _, name := range partitions {
		if p, dated := period.Parse(name); dated && (!known || p.Start.Before(began.Start)) {
			r.Began[site], began, known = name, p, true
		}
	}
	return r
}

// datesOf reduces partitions to the dates by which they expire.
func (r Retention) datesOf(partitions []string) (dates []string) {
	for _, name := range partitions {
		p, _ := r.By.Parse(name)
		dates = append(dates, p.Name)
	}
	return dates
}

// withExpired adds a load's partitions to the stand-ins.
func (r Retention) withExpired(columns []piece.Column, load Load) []piece.Split {
	months := slices.Clone(r.Expired)
	var names []string
	for _, c := range columns {
		names = append(names, c.Name)
	}
	startOf := func(s piece.Split) time.Time { p, _ := period.Parse(s.Partition); return p.Start }
	merge := func(a, b piece.Split) piece.Split {
		sum := piece.Split{Rows: a.Rows + b.Rows, Partition: slices.MaxFunc([]piece.Split{a, b}, func(x, y piece.Split) int { return startOf(x).Compare(startOf(y)) }).Partition}
		for _, s := range splitlist.Merge(columns, []piece.Split{a, b}) {
			s.Sketch = nil
			sum.Stats = append(sum.Stats, s)
		}
		return sum
	}
	for _, p := range load.Partitions {
		whole, _ := r.By.Parse(p.Name)
		var standIn piece.Split
		if p.Rows > 0 {
			standIn = load.StandIn(p.Name, names)
		}
		standIn.Partition = whole.Name
		i, found := slices.BinarySearchFunc(months, whole.Start, func(s piece.Split, at time.Time) int {
			return strings.Compare(startOf(s).Format("2006-01"), at.Format("2006-01"))
		})
		if !found {
			months = slices.Insert(months, i, piece.Split{Partition: whole.Name})
		}
		months[i] = merge(months[i], standIn)
	}
	for len(months) > expiredMonths {
		months = slices.Replace(months, 0, 2, merge(months[0], months[1]))
	}
	return months
}
