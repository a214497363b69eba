package service

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/plan/syntax"
	"braid/internal/serve/auth"
)

// unaimed are the changes that apply to whatever they find. The rest name the attempt, load or version that they are for.
// A retry names its attempt too, but a later cancel leaves that as it is.
var unaimed = []string{
	api.BraidSetUserProcedure, api.BraidRevokeUserProcedure, api.BraidCapPriorityProcedure, api.BraidGiveNameProcedure,
	api.BraidDeclareProcedure, api.BraidRetainProcedure, api.BraidSealProcedure, api.BraidForgoProcedure, api.BraidRevertProcedure,
	api.BraidAttachProcedure, api.BraidDetachProcedure, api.BraidKeepProcedure, api.BraidDeclareLostProcedure, api.BraidDrainProcedure,
	api.BraidRemoveProcedure, api.BraidRetryProcedure, api.BraidRestrictProcedure, api.BraidReleaseProcedure, api.BraidCopyByProcedure,
}

// fenceLateCopies makes sure that no copy of a request changes anything once it, or a later one about the same subject, has been answered.
func (s *Service) fenceLateCopies() connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (res connect.AnyResponse, err error) {
			call := callOf(ctx, req)
			submit, _ := req.Any().(*api.SubmitRequest)
			switch {
			case call.ID == "" || onlyAsks(req):
				return next(ctx, req)
			case submit != nil:
				res, err = s.fenceSubmission(ctx, submissionOf(call, submit), next, req)
			case slices.Contains(unaimed, req.Spec().Procedure):
				if err = s.admit(ctx, req, call); err == nil {
					res, err = next(call.Within(ctx), req)
				}
			case call.Aimed:
				res, err = next(call.Within(ctx), req)
			default:
				return next(ctx, req)
			}
			if overtaken, is := errors.AsType[core.OvertakenError](err); is {
				again := connect.NewError(connect.CodeUnavailable, overtaken)
				again.Meta().Set(api.SinceHeader, strconv.FormatInt(overtaken.Revision, 10))
				return nil, again
			}
			if submit != nil || !needsAnswer(req, res, err) { // Submit records its refusals itself
				return res, err
			}
			ctx, cancel := patiently(ctx)
			defer cancel()
			if err := fenceOf(s.Ledger, req).Answer(ctx, call, err != nil); err != nil {
				return nil, err
			}
			return res, err
		}
	}
}

// needsAnswer reports whether the outcome of a call must be recorded. A passing error is not the answer, and a user who may not
// make a change could not with another copy.
func needsAnswer(req connect.AnyRequest, res connect.AnyResponse, err error) bool {
	if err != nil {
		return isFinal(err) && connect.CodeOf(coded(err)) != connect.CodePermissionDenied
	}
	switch req.Spec().Procedure {
	case api.BraidRemoveProcedure: // nothing undoes it, and this may be the node that has gone
		return false
	case api.BraidDropProcedure: // one of rows takes back seals and settings
		return req.Any().(*api.DropRequest).GetTable() != ""
	case api.BraidCancelProcedure: // or else the job's record shows it
		change := res.Any().(*api.Change)
		return !change.Changed && change.Job.State != api.State_FINISHED
	}
	return true
}

// submissionOf says which later jobs a submission could undo. A statement goes by its names in every schema, since
// which schema it means depends on what exists when it arrives. Only a cascade follows all that is in its schema,
// because it is turned back for as long as others keep changing that. An insert cannot undo another insert.
func submissionOf(call core.Call, req *api.SubmitRequest) ledger.Submission {
	var changes, follows []string
	s := ledger.Submission{Call: call}
	about := func(name string, onlyAdds bool) {
		whole, added := "name "+syntax.Fold(name), "rows added to "+syntax.Fold(name)
		if name == "" {
			return
		} else if s.Turn == "" {
			s.Turn, s.Commutes = whole, onlyAdds
		}
		if onlyAdds {
			changes, follows = append(changes, added), append(follows, whole)
		} else {
			changes, follows = append(changes, whole), append(follows, whole, added)
		}
	}
	var statement *ddl.Statement
	if checkLength(req.Sql) == nil && checkSearchPath(req.SearchPath) == nil {
		statement, _ = ddl.Parse(req.Sql) // one that is malformed changes nothing
	}
	switch {
	case statement == nil:
	case statement.Kind == ddl.Schema:
		schema := syntax.Fold(statement.Schema)
		if changes, follows = []string{"schema " + schema}, []string{"schema " + schema}; statement.Cascade || statement.Access != nil {
			follows = append(follows, "contents of "+schema)
		}
	default:
		about(statement.Name, statement.Verb == ddl.Insert && !statement.Write.Overwrite && req.Name == "")
		about(statement.NewName, false)
		for _, schema := range (&definer{Statement: statement}).schemas(ddl.SearchPath(req.SearchPath)) {
			changes, follows = append(changes, "contents of "+syntax.Fold(schema)), append(follows, "schema "+syntax.Fold(schema))
		}
	}
	about(req.Name, false)
	slices.Sort(changes)
	s.Changes, s.Follows = slices.Compact(changes), follows
	return s
}

func (s *Service) fenceSubmission(ctx context.Context, submission ledger.Submission, next connect.UnaryFunc, req connect.AnyRequest) (connect.AnyResponse, error) {
	admitting, cancel := patiently(ctx)
	defer cancel()
	if err := s.Ledger.AdmitSubmission(admitting, submission); err != nil {
		return nil, err
	}
	res, err := next(submission.Within(ctx), req)
	if overtaken, is := errors.AsType[core.OvertakenError](err); is {
		return nil, submission.Queue(ctx, s.Ledger, overtaken)
	}
	submission.EndTurn(ctx, s.Ledger)
	return res, err
}

// fenceOf gives the store that a change is written to, and that records its answer.
func fenceOf(l *ledger.Ledger, req connect.AnyRequest) *core.Ledger {
	if procedure := req.Spec().Procedure; procedure == api.BraidSealProcedure || procedure == api.BraidForgoProcedure {
		return &l.Log.Log.Core
	}
	return &l.Core
}

func (s *Service) admit(ctx context.Context, req connect.AnyRequest, call core.Call) error {
	ctx, cancel := patiently(ctx)
	defer cancel()
	fence := fenceOf(s.Ledger, req)
	if fence != &s.Ledger.Core {
		if err := fence.FollowCalls(ctx, &s.Ledger.Core, call); err != nil {
			return err
		}
	}
	return fence.Admit(ctx, call)
}

// onlyAsks is for the procedures that can also be used to read, as that of the policy is with an empty request.
func onlyAsks(req connect.AnyRequest) bool {
	drain, _ := req.Any().(*api.DrainRequest)
	return drain.GetWatch() || proto.Size(req.Any().(proto.Message)) == 0
}

func callOf(ctx context.Context, req connect.AnyRequest) core.Call {
	call := core.Call{User: auth.From(ctx).Name, ID: req.Header().Get(api.CallHeader)}
	call.Since, _ = strconv.ParseInt(req.Header().Get(api.SinceHeader), 10, 64) // 0 knows of nothing
	if about, ok := req.Any().(interface{ GetTable() string }); ok {
		call.Table = about.GetTable()
	}
	if about, ok := req.Any().(interface{ GetSite() string }); ok && call.Table != "" {
		call.Site = piece.Site(about.GetSite())
	}
	switch about := req.Any().(type) {
	case *api.DropRequest:
		call.Aimed = true
	case *api.RemoveRequest: // without force it takes long, and its write fails anyway if the drain has been undone
		call.Aimed = !about.Force
	case *api.ChangeRequest:
		call.Table, call.Aimed = "job "+about.Job, req.Spec().Procedure == api.BraidCancelProcedure
	}
	return call
}
