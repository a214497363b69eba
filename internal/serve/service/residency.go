package service

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
	"braid/internal/run/driver"
)

// checkResidency comes before any of an output's rows are fetched to this node, for any way of reading them.
func checkResidency(ctx context.Context, s *Service, id tabledb.JobID) error {
	ctx, cancel := patiently(ctx)
	defer cancel()
	region, err := ledger.ResidencyOf(s.Ledger.Local()).OfOutput(ctx, id)
	if err == nil && !region.Allows(s.site) { // it may just have been released
		if current, err := ledger.ResidencyOf(s.Ledger).OfOutput(ctx, id); err == nil {
			region = current
		}
	}
	if err != nil || region.Allows(s.site) {
		return err
	}
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the output of job %s cannot be read at %s, since %v; "+
		"read it there, select other columns, or ask an administrator for `braid release %[1]s`", id, s.site, region))
}

// refuseUnplaceable refuses a query that no placement can satisfy. That takes rules with under two sites in common, so no other is planned again.
func refuseUnplaceable(ctx context.Context, s *Service, spec ledger.Spec, query prepared) (err error) {
	if query.plan == nil || len(query.tables) == 0 { // its driver will judge it
		return nil
	}
	reading, cancel := patiently(ctx)
	defer cancel()
	var regions map[string]piece.Regions
	for _, from := range []*ledger.Ledger{s.Ledger.Local(), s.Ledger} {
		if regions, err = ledger.ResidencyOf(from).OfInputs(reading, query.tables); err != nil {
			return err
		}
		var common piece.Region
		for _, table := range regions {
			common = common.And(table.Whole())
		}
		if !common.Restricts() || len(common.Sites) >= 2 {
			return nil
		}
	}
	q := driver.Query(spec, query.tables)
	q.Regions = regions
	_, err = plan.Make(ctx, s.Pool, q)
	return err
}
