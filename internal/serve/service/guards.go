package service

// This file has the checks that procedures.go names.

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/serve/auth"
)

// withheld stands for the SQL or the error of a job that the user may not see.
const withheld = "withheld, since you may not read all that the job reads"

// checkUses refuses a query for the grants of the views and tables that it names, before any error can quote a view.
func checkUses(ctx context.Context, l *ledger.Ledger, uses []ledger.Use) error {
	if len(uses) == 0 {
		return nil
	}
	return auth.Demand(ctx, l, func(_ context.Context, c *auth.Clearance) (err error) {
		for _, use := range uses {
			if err == nil && use.Key.Name != "" && !use.Key.Macro {
				err = c.Name(use.Key.String())
			}
		}
		return err
	})
}

// checkQuery comes before a query is planned, since a plan and its errors tell of columns and their bounds.
func checkQuery(ctx context.Context, l *ledger.Ledger, spec ledger.Spec) error {
	return auth.Demand(ctx, l, func(ctx context.Context, c *auth.Clearance) error { return c.Query(ctx, spec) })
}

func checkRows(ctx context.Context, s *Service, job string) error {
	return auth.Demand(ctx, s.Ledger, func(ctx context.Context, c *auth.Clearance) error { return c.Output(ctx, tabledb.JobID(job)) })
}

func checkDetails(ctx context.Context, s *Service, job tabledb.JobID) error {
	return auth.Demand(ctx, s.Ledger, func(ctx context.Context, c *auth.Clearance) error { return c.Details(ctx, job) })
}

func checkWholePart(ctx context.Context, s *Service, req *api.ReadPartRequest) error {
	return checkPart(ctx, s, tabledb.JobID(req.Job), int(req.Index), nil)
}

func checkSelectedPart(ctx context.Context, s *Service, req *api.SelectPartRequest) error {
	var mask *piece.Mask
	if req.Segment != nil {
		mask = &piece.Mask{Partitions: req.Segment.Partitions, Only: req.Segment.Only, Deleted: req.Segment.Deleted}
	}
	return checkPart(ctx, s, tabledb.JobID(req.Job), int(req.Index), mask)
}

// checkPart is made for each part, since a client need not ask for their list first.
// An administrator's grant of a table opens its present rows, and not the deleted ones that its files may still have.
func checkPart(ctx context.Context, s *Service, id tabledb.JobID, part int, mask *piece.Mask) error {
	if _, err := cachedManifest(ctx, s, id); err != nil { // a job's sources are final only once it has finished
		return err
	}
	return auth.Demand(ctx, s.Ledger, func(ctx context.Context, c *auth.Clearance) error {
		refusal := c.Details(ctx, id)
		if !isForbidden(refusal) {
			return refusal
		}
		j, err := s.Ledger.Local().Job(ctx, id)
		if err != nil {
			return err
		} else if _, isTable := j.TableKey(); !isTable {
			return c.Output(ctx, id)
		}
		// The table's version is checked by a later look than this, so no row that was written since the grant can pass.
		snapshot, err := ledger.SegmentsOf(s.Ledger.Local()).Latest(ctx, j.TableID())
		if err != nil || snapshot == nil && j.Writes != nil || snapshot != nil && !snapshot.Shows(j.Attempt, part, mask) {
			return cmp.Or(err, refusal)
		}
		return auth.ClearanceOf(ctx, s.Ledger.Local()).Output(ctx, j.TableID())
	})
}

// checkOutput lets an answer through that only names the job, so that its owner can still drop the output.
func checkOutput(ctx context.Context, s *Service, out *api.Output) error {
	if len(out.Parts)+len(out.Columns) > 0 {
		if err := checkRows(ctx, s, out.Job.Id); err != nil {
			return err
		}
	}
	return redactJob(ctx, s, out.Job)
}

// checkReadPlan leaves the refusal to Submit, as PlanRead does with all others.
func checkReadPlan(ctx context.Context, s *Service, plan *api.ReadPlan) (err error) {
	if plan.Output != nil {
		if err = checkOutput(ctx, s, plan.Output); isForbidden(err) {
			plan.Reset()
			return nil
		}
	}
	return err
}

func checkExplanation(ctx context.Context, s *Service, explanation *api.Explanation) error {
	if explanation.Run == nil {
		return nil
	}
	return checkDetails(ctx, s, tabledb.JobID(explanation.Run.Job.Id))
}

func checkLoads(ctx context.Context, s *Service, req *api.LoadsRequest) error {
	return auth.Demand(ctx, s.Ledger, func(_ context.Context, c *auth.Clearance) error { return c.Name(req.Table) })
}

// checkAttach keeps a loader from attaching a closed table's files again under another name. Nodes read
// them with their own keys, and many locations can lead to one file, so it does not compare locations.
func checkAttach(ctx context.Context, s *Service, req *api.AttachRequest) error {
	user := auth.From(ctx)
	if user.May(auth.Administer) {
		return nil
	}
	policy, err := ledger.ReadGrants(ctx, s.Ledger)
	if err != nil || policy.FirstClosed(user.Name) == "" {
		return err
	}
	tables, err := s.Ledger.Tables(ctx)
	for _, table := range tables {
		if len(table.Attachments) > 0 && strings.ToLower(table.Name) != ownerKey(req.Table) && !policy.Of(table.Name).Allows(user.Name) {
			err = fmt.Errorf("%w: user %s may not read the attached table %s, and could reach its files by attaching; ask an administrator to attach these",
				auth.ErrForbidden, user.Name, table.Name)
			auth.Audit(ctx, "attach a table", err, "table", req.Table)
			break
		}
	}
	return err
}

func keepReadableTables(ctx context.Context, s *Service, res *api.TablesResponse) error {
	c, all := auth.ClearanceOf(ctx, s.Ledger.Local()), res.Tables
	res.Tables = nil
	for _, table := range all {
		if err := c.Name(table.Name); err == nil {
			res.Tables = append(res.Tables, table)
		} else if !isForbidden(err) {
			return err
		}
	}
	return nil
}

func redactJob(ctx context.Context, s *Service, job *api.Job) error {
	_, err := redact(ctx, auth.ClearanceOf(ctx, s.Ledger.Local()), job)
	return err
}

func redactChange(ctx context.Context, s *Service, change *api.Change) error {
	return redactJob(ctx, s, change.Job)
}

func redactStatus(ctx context.Context, s *Service, status *api.JobStatus) error {
	return redactStatusBy(ctx, auth.ClearanceOf(ctx, s.Ledger.Local()), status)
}

func redactStatusBy(ctx context.Context, c *auth.Clearance, status *api.JobStatus) error {
	redacted, err := redact(ctx, c, status.Job)
	if redacted {
		replace(status, &api.JobStatus{Job: status.Job, Left: status.Left, Late: status.Late, Exposure: status.Exposure,
			LinkBytes: status.Job.LinkBytes, EgressCost: status.Job.EgressCost})
	}
	return err
}

// jobsFor describes jobs as the caller may see them, without reading their records again.
func jobsFor(ctx context.Context, l *ledger.Ledger, jobs []ledger.Job) ([]*api.Job, error) {
	c, shown := auth.ClearanceOf(ctx, l.Local()), each(jobs, jobOf)
	c.Remember(jobs)
	for _, job := range shown {
		if _, err := redact(ctx, c, job); err != nil {
			return nil, err
		}
	}
	return shown, nil
}

// redact takes out of a job what the user may not see. It lists what stays, so that a new field is withheld until it is listed here.
func redact(ctx context.Context, c *auth.Clearance, job *api.Job) (redacted bool, err error) {
	if err := c.Details(ctx, tabledb.JobID(job.Id)); !isForbidden(err) {
		return false, err
	}
	shown := &api.Job{
		Id: job.Id, Name: job.Name, User: job.User, State: job.State, Statement: job.Statement, Table: job.Table, IsProgram: job.IsProgram,
		Priority: job.Priority, Placement: job.Placement, Driver: job.Driver, Attempt: job.Attempt, BuildsOn: job.BuildsOn,
		Submitted: job.Submitted, Deadline: job.Deadline, Ended: job.Ended, TimeZone: job.TimeZone, Unconfirmed: job.Unconfirmed,
		Label: job.Label, AllowPartial: job.AllowPartial, NameTakenBy: job.NameTakenBy, Sql: "-- " + withheld,
		ReplacedInput: job.ReplacedInput, ChangedInput: job.ChangedInput, RemovedInput: job.RemovedInput, StaleInput: job.StaleInput,
	}
	shown.Partial = each(job.Partial, func(s *api.Shortfall) *api.Shortfall {
		return &api.Shortfall{Table: s.Table, Site: s.Site, Why: fmt.Sprintf("site %s was behind with table %s", s.Site, s.Table)}
	})
	if shown.Reason = job.Reason; job.State != api.State_FINISHED && job.Reason != "" { // a finished job's says only why its output is gone
		shown.Reason = withheld
	}
	if job.User == c.User.Name {
		shown.Sql, shown.RequestId, shown.LinkBytes, shown.EgressCost = job.Sql, job.RequestId, job.LinkBytes, job.EgressCost
		shown.ProbeBytes, shown.ProbeCost = job.ProbeBytes, job.ProbeCost
	}
	if err := c.Output(ctx, tabledb.JobID(job.Id)); err == nil { // whoever reads the rows must know how complete they are
		shown.Rows, shown.Bytes, shown.Warnings, shown.Partial = job.Rows, job.Bytes, job.Warnings, job.Partial
	} else if !isForbidden(err) {
		return false, err
	}
	replace(job, shown)
	return true, nil
}

func replace(old, by proto.Message) {
	proto.Reset(old)
	proto.Merge(old, by)
}
