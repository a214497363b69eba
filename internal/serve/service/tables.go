package service

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"braid/api"
	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/attach"
	"braid/internal/run/driver"
	"braid/internal/serve/auth"
	"braid/internal/storage/keep"
)

// Tables lists the tables, with their rows and bytes by site.
func (s *Service) Tables(ctx context.Context, req *api.TablesRequest) (*api.TablesResponse, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	unheard, err := bringUpToDate(ctx, s.Ledger, req.UpToDate)
	if err != nil {
		return nil, err
	} else if req.UpToDate == "" {
		publishEverywhere(ctx, s.Mesh, s.Ledger, "")
	}
	tables, err := s.Ledger.Tables(ctx)
	if err != nil {
		return nil, err
	}
	listed, err := withResidencies(ctx, s.Ledger, each(tables, func(t tabledb.Table) *api.Table {
		table := tableOf(t)
		if req.LateSites {
			for site, why := range driver.LateSites(s.Mesh, t, s.Ledger.Now()) {
				siteOf(table, site).Late = legible(why)
			}
		}
		return table
	}))
	return &api.TablesResponse{Tables: listed, UnheardSites: each(unheard, text)}, err
}

func tableOf(t tabledb.Table) *api.Table {
	table := &api.Table{Name: t.Name, Version: t.Version, Columns: each(piece.Visible(t.Columns), columnOf), DeclaredSites: each(t.Sites, text), SealBy: t.SealBy, Irregular: t.Irregular}
	table.Date, table.RetentionDays, table.RetentionBy = t.Date, int32(t.Retention.Days), t.Retention.By
	if expired := t.Retention.Expired; len(expired) > 0 {
		table.ExpiredUpTo = expired[len(expired)-1].Partition
	}
	at := func(site piece.Site) *api.TableSite { return siteOf(table, site) }
	for _, site := range t.Sites {
		at(site)
	}
	for _, h := range t.Holdings() {
		site := at(h.Site)
		site.Rows, site.Bytes, site.EmptiedRows = h.Rows, h.Bytes, t.EmptiedRows(h.Site)
		site.Partitions = slices.DeleteFunc(each(t.PartitionsAt(h.Site), legible), func(name string) bool { return name == "" })
		site.NewestPartition = newestOf(site.Partitions, t.Date)
	}
	for _, last := range lastLoadsOf(t) {
		at(piece.Site(last.Site)).LastLoad = last.Time
	}
	for _, a := range t.Attachments {
		at(a.Site).Attached = a.Location
	}
	for _, seal := range t.Seals {
		site := at(seal.Site)
		site.Sealed = append(site.Sealed, seal.Partition)
	}
	describeWatermarks(table, t)
	return table
}

// siteOf adds the site if the table does not list it yet.
func siteOf(table *api.Table, site piece.Site) *api.TableSite {
	i, found := slices.BinarySearchFunc(table.Sites, string(site), func(s *api.TableSite, name string) int { return cmp.Compare(s.Site, name) })
	if !found {
		table.Sites = slices.Insert(table.Sites, i, &api.TableSite{Site: string(site)})
	}
	return table.Sites[i]
}

// newestOf goes by dates, since month=10 sorts before month=9. A date that has been declared comes first, and the names come last.
func newestOf(partitions []string, declared string) (newest string) {
	var latest [2]time.Time
	for _, name := range partitions {
		night, _ := period.Columns{strings.ToLower(declared)}.Parse(name)
		own, _ := period.Parse(name)
		if cmp.Or(night.Start.Compare(latest[0]), own.Start.Compare(latest[1]), cmp.Compare(name, newest)) > 0 {
			newest, latest = name, [2]time.Time{night.Start, own.Start}
		}
	}
	return newest
}

// Declare says which sites a table has, and whether its partitions need seals.
func (s *Service) Declare(ctx context.Context, req *api.DeclareRequest) (_ *api.Done, err error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	defer func() {
		auth.Audit(ctx, "declare a table", err, "table", req.Table, "sites", req.Sites, "seal_by", req.SealBy, "irregular", req.Irregular, "date", req.Date, "watermark", req.Watermark.GetColumn(), "lateness", req.Watermark.GetLateness().AsDuration())
	}()
	if err := s.checkTableName(ctx, req.Table); err != nil {
		return nil, err
	}
	d, known := tabledb.Declaration{SealBy: req.SealBy, Irregular: req.Irregular, Date: req.Date}, s.Mesh.Sites()
	for _, site := range slices.Compact(slices.Sorted(slices.Values(req.Sites))) {
		if !slices.Contains(known, piece.Site(site)) {
			return nil, invalid("there is no site %q; the sites are %v", site, known)
		}
		d.Sites = append(d.Sites, piece.Site(site))
	}
	if d.Watermark, err = watermarkOf(req.Watermark); err != nil {
		return nil, err
	}
	if err := s.checkDeclaredColumns(ctx, req.Table, d); err != nil {
		return nil, err
	}
	return new(api.Done), s.Ledger.Declare(ctx, req.Table, d)
}

// Retain sets a table's retention policy, and applies it. From then on package keep does.
func (s *Service) Retain(ctx context.Context, req *api.RetainRequest) (*api.Done, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	err := s.Ledger.Retain(ctx, req.Table, int(req.Days), req.DropNow)
	if auth.Audit(ctx, "set a table's retention", err, "table", req.Table, "days", req.Days, "drop_now", req.DropNow); err == nil {
		if now, unknown := keep.Now(ctx, s.Mesh, s.Ledger); unknown == nil { // or else the keeper does, once most sites answer
			_, err = s.Ledger.Expire(ctx, now.At)
		}
	}
	return new(api.Done), err
}

// checkDeclaredColumns catches a mistyped column. With one in --seal-by no partition would need a seal, so
// jobs would run without their late logs, and nobody would be told.
func (s *Service) checkDeclaredColumns(ctx context.Context, name string, d tabledb.Declaration) error {
	table, err := s.Ledger.Table(ctx, name)
	if err != nil && !errors.Is(err, core.ErrNotFound) {
		return err
	}
	table.Declaration = d
	if err := driver.CheckDate(table, time.Now()); err != nil {
		return invalid("%v", err)
	}
	if err := tabledb.CheckWatermark(table); err != nil {
		return invalid("%v", err)
	}
	if !needsSeals(table) || len(table.Begun()) > 0 {
		return nil
	}
	for _, site := range tableOf(table).Sites {
		if len(site.Partitions) > 0 {
			return invalid("table %s has partitions such as %s, but none by %s, so no job would wait", name, site.Partitions[0], strings.Join(d.SealBy, " and "))
		}
	}
	return nil
}

// Seal says that this site has loaded all of a partition, or all rows before some time.
func (s *Service) Seal(ctx context.Context, req *api.SealRequest) (_ *api.Done, err error) {
	if err := cmp.Or(s.checkSite(req.Site), checkPartition(req.Partition)); err != nil {
		return nil, err
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	switch log := s.Ledger.Log; {
	case req.Through != nil && (req.Partition != "" || !req.Through.IsValid()):
		return nil, invalid("give either a partition or a valid time")
	case req.Through != nil:
		err = log.DeliveredThrough(ctx, req.Table, req.Through.AsTime())
	case req.DespiteFailure:
		err = log.SealDespiteFailure(ctx, req.Table, req.Partition)
	default:
		err = log.Seal(ctx, req.Table, req.Partition)
	}
	if err == nil {
		awaitPublisher(ctx, s.Ledger, req.Table)
	}
	if err == nil && req.Through == nil {
		attach.ListSealed(ctx, s.Mesh, s.Ledger, req.Table)
	}
	return new(api.Done), err
}

const maxPartition = tabledb.LongestPartition

func checkPartition(partition string) error {
	for term := range strings.SplitSeq(partition, "/") {
		if partition != "" && strings.Index(term, "=") < 1 || len(partition) > maxPartition {
			return invalid("%q is not a partition; write it as day=2027-01-04, in at most %d bytes", partition, maxPartition)
		}
	}
	return nil
}
