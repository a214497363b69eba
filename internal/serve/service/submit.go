package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/base/ddl"
	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/decide/permit"
	"braid/internal/run/driver"
	"braid/internal/serve/auth"
	"braid/internal/storage/keep"

	"braid/internal/base/fair"
	"braid/internal/base/sqltext"
	"braid/internal/decide/job"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan/syntax"
)

const maxRequestID, maxSearchPath = 256, 256

// zoneName is the form of a time zone's name. The planner finds out whether there is such a zone.
var zoneName = lazy.Regexp(`^[A-Za-z][\w/+-]{0,63}$`)

// Submit costs one round of consensus: it plans against the nearest voter's
// tables, and the write that records the job proves that they were current.
func (s *Service) Submit(ctx context.Context, req *api.SubmitRequest) (*api.Job, error) {
	var program *piece.Program
	var j ledger.Job
	if err := s.checkClock(ctx); err != nil {
		return nil, err
	}
	spec, err := specOf(req, auth.From(ctx).Name, s.Ledger.Now())
	if err == nil {
		program, err = s.programOf(req, &spec)
	}
	malformed := err
	if err == nil && req.ClientRefusal != "" {
		err = invalid("%s", req.ClientRefusal)
	} else if err == nil {
		j, err = s.submit(ctx, spec, program)
	}
	if isFinal(err) {
		ctx, cancel := patiently(ctx)
		defer cancel()
		if err := s.Ledger.AnswerRefusal(ctx); err != nil {
			return nil, err
		}
		// This may be a repeat of one that was accepted before its table was dropped, or the ledger filled.
		if first, lookup := s.Ledger.Job(ctx, ledger.IDOf(spec.User, spec.RequestID)); !errors.Is(lookup, core.ErrNotFound) {
			j, err = first, lookup
		}
	}
	if err == nil && malformed == nil && req.ClientRefusal == "" {
		j, err = correctDeferred(ctx, s.Ledger, j, spec)
	}
	if err == nil && spec.SourceDigest != "" && spec.SourceDigest == j.SourceDigest {
		spec.SQL = j.SQL
	}
	if err == nil {
		err = cmp.Or(malformed, checkRepeat(j, spec, program))
	}
	if isFinal(err) {
		if err := s.recordRefusal(ctx, spec, j, isSameNight(j, spec, program), err); err != nil {
			return nil, err
		}
	}
	if err == nil && j.Unsettled { // a statement, which its client expects to have ended
		ctx, cancel := patiently(ctx)
		defer cancel()
		j, err = s.Ledger.Settled(ctx, j)
	}
	if err == nil && !j.Now.Equal(spec.Now) {
		return s.describeRepeat(ctx, j, spec)
	}
	return jobOf(j), err
}

func (s *Service) checkClock(ctx context.Context) error {
	ctx, cancel := patiently(ctx)
	defer cancel()
	return s.Ledger.CheckClock(ctx)
}

// isFinal reports whether a submission was refused, so that the client will not try it again.
func isFinal(err error) bool {
	return err != nil && connect.CodeOf(coded(err)) != connect.CodeUnavailable
}

// checkRepeat refuses a request id that was first used for something else. Giving the
// first job would pass off its rows as the answer to this request.
func checkRepeat(first ledger.Job, spec ledger.Spec, program *piece.Program) error {
	other := otherWork(first, spec, program)
	if other == "" && first.State == ledger.Failed && (first.Limits != spec.Limits || timeAllowed(first) < timeAllowed(ledger.Job{Spec: spec})) {
		other = "other limits or a shorter deadline, which a retry would keep"
	}
	if other == "" {
		return nil
	}
	return invalid("the request id %s was first used for job %s, with %s; give this request an id of its own", spec.RequestID, first.ID, other)
}

// otherWork says how a request asks for other rows than the first job of its id gives, if it does.
func otherWork(first ledger.Job, spec ledger.Spec, program *piece.Program) string {
	switch {
	case !first.IsNamed(spec.Name):
		return "another name"
	case !first.Runs(program):
		return "another program"
	case sqltext.OneLine(first.SQL) != sqltext.OneLine(spec.SQL):
		return "other SQL or parameters"
	case first.TimeZone != spec.TimeZone || !slices.Equal(first.SearchPath, spec.SearchPath):
		return "another time zone or search path"
	}
	for name, id := range spec.Inputs {
		if slices.Contains(first.Tables, name) && first.Inputs[name] != id {
			return "another run of " + name
		}
	}
	return ""
}

// isSameNight reports whether a request is known to be for the same night as the first job of its id. The id alone
// does not show that, since a scheduler's ids may come round again, as the days of the week do.
func isSameNight(first ledger.Job, spec ledger.Spec, program *piece.Program) bool {
	if first.Night != "" || spec.Night != "" {
		return first.Night == spec.Night
	}
	return otherWork(first, spec, program) == ""
}

// timeAllowed is how long each attempt has until its deadline.
func timeAllowed(j ledger.Job) time.Duration {
	switch {
	case j.Deadline.IsZero():
		return math.MaxInt64
	case j.Retried.IsZero():
		return j.Deadline.Sub(j.Now).Round(time.Second)
	}
	return j.Deadline.Sub(j.Retried).Round(time.Second)
}

// recordRefusal keeps a name from giving last night's rows after tonight's job was
// refused. Whoever fetches the output may never see the submitter's exit code, so the
// refusal becomes the name's newest job, and has failed. That is so even after a job
// that has failed, which could be retried. Only a refusal that nothing can take back, and that has this request outstanding, saves the write.
//
// First is the job that the request id was first used for, if any. If this is for the same night, and a later job has taken
// its name, this is an old night that is being run again, and says nothing of tonight's.
func (s *Service) recordRefusal(ctx context.Context, spec ledger.Spec, first ledger.Job, sameNight bool, refusal error) error {
	if spec.Deferral.ReadsItsTarget() && first.ID == "" {
		return turnKeeper{s}.recordRefusedStatement(ctx, spec, refusal)
	}
	if isJobID(spec.Name) || checkName("job", spec.Name) != nil || errors.As(refusal, new(secondRun)) {
		return nil
	}
	newest, err := s.find(ctx, spec.Name)
	if errors.Is(err, core.ErrNotFound) {
		return nil
	}
	oldNight := sameNight && first.IsNamed(spec.Name) && first.ID != newest.ID
	spec.Outstanding = withRefused(outstandingAt(newest), spec.RequestID, first.ID != "")
	addsNothing := newest.Refused && newest.Repeats == "" && len(spec.Outstanding) == len(outstandingAt(newest))
	if err != nil || addsNothing || oldNight {
		return err
	}
	if may, err := s.mayUseName(ctx, spec.Name); !may || err != nil {
		return err
	}
	if wire, ok := refusal.(*connect.Error); ok {
		refusal = wire.Unwrap()
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	return s.Ledger.RecordRefusal(ctx, spec, s.site, first.ID, refusal.Error())
}

// mostTries ends a submission whose tables or views are replaced, again and again, between its reading them and its write.
const mostTries = 20

func (s *Service) submit(ctx context.Context, spec ledger.Spec, program *piece.Program) (j ledger.Job, err error) {
	if err := checkLength(spec.SQL); err != nil {
		return j, err
	}
	statement, err := ddl.Parse(spec.SQL)
	if err != nil {
		return j, invalid("%v", err)
	}
	for range mostTries {
		if spec.Deferral != nil && spec.Binds == nil {
			j, err = submitUnbound(ctx, s, spec, statement)
		} else if statement == nil {
			j, err = s.submitQuery(ctx, spec, program)
		} else {
			j, err = define(fair.For(ctx, spec.User, 0), s, *statement, spec)
		}
		if input, waits := errors.AsType[unboundInput](err); waits && spec.Deferral == nil && program == nil {
			spec = input.deferBehind(spec)
		} else if write, waits := errors.AsType[earlierWrite](err); waits && program == nil {
			spec.Deferral = &ledger.Deferral{Reads: write.reads}
		} else if !errors.Is(err, core.ErrChanged) || spec.Binds != nil { // whose driver reads its premises again
			break
		}
	}
	return j, err
}

// submitQuery records a job that has an output.
func (s *Service) submitQuery(ctx context.Context, spec ledger.Spec, program *piece.Program) (j ledger.Job, err error) {
	var capped core.Premise
	if spec.Priority, capped, err = allowedPriority(ctx, s.Ledger.Local(), spec.Priority); err != nil {
		return j, err
	}
	spec.Premises = append(slices.Clip(spec.Premises), capped)
	ctx = fair.For(ctx, spec.User, spec.Priority)
	if err := s.checkLedgerQuota(ctx); err != nil {
		return j, err
	}
	if err := s.checkLimits(ctx, spec.Limits); err != nil {
		return j, err
	}
	if err := s.checkJobName(ctx, spec.Name); err != nil {
		return j, err
	}
	query, err := s.prepare(ctx, &spec, true)
	if err != nil && len(piece.PythonIn(spec.Expanded)) > 0 { // its excerpt would show encoded Python
		return j, withoutPosition(err)
	} else if err != nil {
		return j, err
	}
	if err := cmp.Or(checkLinked(spec, query), refuseLaterInput(ctx, s.Ledger, spec, query)); err != nil {
		return j, err
	}
	if err := cmp.Or(findEarlierWrite(ctx, s.Ledger, spec), refuseUnplaceable(ctx, s, spec, query)); err != nil {
		return j, err
	}
	if program != nil && spec.Expanded != "" {
		return j, invalid("a program reads only a table in the schema public; copy its input there with CREATE TABLE ... AS")
	}
	// Attached files must be listed, and all columns be known, before the input can be judged.
	var late driver.MissingInput
	judged := query.plan != nil && !slices.ContainsFunc(query.tables, func(t tabledb.Table) bool { return len(t.Attachments) > 0 })
	if judged {
		if late, err = (driver.Inspection{Pool: s.Pool, Mesh: s.Mesh, Spec: spec, Now: s.Ledger.Latest(), IsProgram: program != nil}).Judge(ctx, query.tables); err != nil {
			return j, err
		}
	}
	if err := claimWith(ctx, s, &spec, nameToOwn(spec)); err != nil {
		return j, err
	}
	if program != nil {
		if spec.Program, err = s.storeProgram(ctx, spec, *program); err != nil {
			return j, err
		}
	}
	query.warnings = append(query.warnings, s.remarksOnInputs(ctx, query.inputs, spec.Inputs)...)
	writing, cancel := patiently(ctx)
	defer cancel()
	spec.Tables, spec.Inputs, spec.Outstanding = query.names, query.inputs, query.outstanding
	spec.Values = spec.Values.For(query.tables)
	spec.Warnings = slices.Compact(slices.Sorted(slices.Values(append(query.warnings, late.Warnings...))))
	if spec.Lineage, err = lineageOf(writing, s.Ledger.Local(), spec, query); err != nil {
		return j, err
	}
	ready := judged && late.Why() == "" && !query.needsGate && spec.BuildsOn() == ""
	j, err = s.Ledger.Submit(writing, spec, s.driverSite(spec), late.CutOff(query.tables), ready, func(j ledger.Job) { driver.BeginAhead(ctx, s.Mesh, j) })
	auditInputs(ctx, spec, err)
	crash.JobSubmitted.Reach()
	if j.State == ledger.Waiting && j.Now.Equal(spec.Now) && !j.AllowPartial && late.Why() != "" {
		j.Reason = late.Why() + "\n" + late.Remedy(j.ID) // only for this answer: the driver has the last word
	}
	return j, err
}

// checkLinked refuses a job of a folder that would read an earlier run of one of the folder's other jobs.
func checkLinked(spec ledger.Spec, query prepared) error {
	for _, name := range query.names {
		if query.inputs[name] != spec.Inputs[name] && name != syntax.Fold(spec.Name) && slices.Contains(spec.SubmittedWith, name) {
			return refuse("it would read an earlier run of %s, and not the one that is submitted with it, as when a view has just changed; submit them again", name)
		}
	}
	return nil
}

// checkLimits refuses limits above the policy's, which would otherwise apply in their
// place without a word. Only a job that sets some pays for the round trip.
func (s *Service) checkLimits(ctx context.Context, own piece.Limits) error {
	if own == (piece.Limits{}) {
		return nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	policy, err := keep.ReadLimits(ctx, s.Ledger)
	if err != nil {
		return err
	}
	if err := (piece.Allowance{Own: own, Policy: policy}).Check(); err != nil {
		return invalid("%v", err)
	}
	return nil
}

func specOf(req *api.SubmitRequest, user string, now time.Time) (ledger.Spec, error) {
	spec := ledger.Spec{RequestID: req.RequestId, User: user, Name: req.Name, SQL: req.Sql,
		Priority: int(req.Priority), Placement: req.Placement, Now: now, Inputs: map[string]tabledb.JobID{}}
	spec.AllowPartial, spec.TimeZone, spec.SearchPath = req.AllowPartial, req.TimeZone, req.SearchPath
	spec.Night, spec.AnyDates, spec.SourceDigest = nightOf(req.Params), req.AnyDates, fmt.Sprintf("%.64s", req.SourceDigest)
	if len(req.ValueTypes) > 0 || req.CheckedStrings {
		spec.Values = &ledger.WrittenValues{Types: req.ValueTypes, Strings: req.CheckedStrings, All: slices.Contains(req.ValueTypes, api.EveryType)}
	}
	spec.SubmittedWith = each(req.SubmittedWith, syntax.Fold)
	if req.Deadline != nil {
		spec.Deadline = spec.Now.Add(req.Deadline.AsDuration())
	}
	for r, amount := range req.Limits.Amounts() {
		spec.Limits[r] = amount
	}
	for name, id := range req.Inputs {
		spec.Inputs[syntax.Fold(name)] = tabledb.JobID(id)
	}
	if err := checkSearchPath(req.SearchPath); err != nil {
		return spec, err
	}
	if err := new(job.Options).Place(req.Placement); err != nil {
		return spec, invalid("%v", err)
	}
	var err error
	if spec.Conditions, err = conditionsOf(req); err != nil {
		return spec, err
	}
	switch spec.Deferral, err = deferralOf(req); {
	case err != nil:
		return spec, err
	case len(req.Inputs) > maxInputs:
		return spec, invalid("a submission may name %d inputs; name only those that its query reads", maxInputs)
	case req.RequestId == "" || len(req.RequestId) > maxRequestID:
		return spec, invalid("a request id must have 1 to %d bytes", maxRequestID)
	case req.Deadline != nil && req.Deadline.AsDuration() <= 0:
		return spec, invalid("the deadline must be in the future")
	case req.TimeZone != "" && (req.Program != nil || !zoneName.MatchString(req.TimeZone)):
		return spec, invalid("only SQL can have a time zone, which is a name such as Europe/Berlin")
	case isJobID(req.Name):
		return spec, invalid("the name %s would be taken for a job's id; choose another", req.Name)
	case req.Name != "":
		return spec, checkName("job", req.Name)
	}
	return spec, nil
}

func needsSeals(t tabledb.Table) bool { return len(t.SealBy) > 0 }

// driverSite is where a new job is driven: here, unless the rules prefer another site.
// A driver sees samples of the job's keys.
func (s *Service) driverSite(spec ledger.Spec) piece.Site {
	for _, site := range s.Mesh.Rules().Sites(spec.Data(), append([]piece.Site{s.site}, s.Mesh.Sites()...), permit.Work) {
		if s.Mesh.Reachable(site) {
			return site
		}
	}
	return s.site
}
