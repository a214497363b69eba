package service

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/internal/auth"
	"braid/internal/ddl"
	"braid/internal/ledger"
	"braid/internal/piece"
	"braid/internal/plan/syntax"
)

// unaimed are the changes that apply to whatever they find. The rest name the attempt, load or version that they are for.
var unaimed = []string{
	api.BraidSetUserProcedure, api.BraidRevokeUserProcedure, api.BraidCapPriorityProcedure, api.BraidGiveNameProcedure,
	api.BraidDeclareProcedure, api.BraidRetainProcedure, api.BraidSealProcedure, api.BraidForgoProcedure, api.BraidRevertProcedure,
	api.BraidAttachProcedure, api.BraidDetachProcedure, api.BraidKeepProcedure, api.BraidDeclareLostProcedure, api.BraidDrainProcedure,
}

// aimed are those of the rest that can be refused at one time and carried out at another.
var aimed = []string{api.BraidDropProcedure, api.BraidRemoveProcedure, api.BraidRetryProcedure}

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
				submission := submissionOf(call, submit)
				if err = s.admitSubmission(ctx, submission); err == nil {
					res, err = next(submission.Within(ctx), req)
				}
			case call.Aimed:
				res, err = next(call.Within(ctx), req)
			case slices.Contains(unaimed, req.Spec().Procedure):
				if err = s.admit(ctx, call); err == nil {
					res, err = next(call.Within(ctx), req)
				}
			default:
				return next(ctx, req)
			}
			if overtaken, is := errors.AsType[ledger.OvertakenError](err); is {
				again := connect.NewError(connect.CodeUnavailable, overtaken)
				again.Meta().Set(api.SinceHeader, strconv.FormatInt(overtaken.Revision, 10))
				return nil, again
			}
			if submit != nil || !needsAnswer(call, err) { // Submit records its refusals itself
				return res, err
			}
			ctx, cancel := patiently(ctx)
			defer cancel()
			if err := s.Ledger.Answer(ctx, call, err != nil); err != nil {
				return nil, err
			}
			return res, err
		}
	}
}

// needsAnswer reports whether the outcome of a call must be recorded. A passing error is not the answer, and a user who may not
// make a change could not with another copy. An aimed request can be carried out only once, but a drop of rows takes back seals and settings.
func needsAnswer(call ledger.Call, err error) bool {
	if err == nil {
		return !call.Aimed || call.Table != ""
	}
	return isFinal(err) && connect.CodeOf(coded(err)) != connect.CodePermissionDenied
}

// submissionOf says which later jobs a submission could undo. A statement goes by its names in every schema, since
// which schema it means depends on what exists when it arrives.
func submissionOf(call ledger.Call, req *api.SubmitRequest) ledger.Submission {
	const schemas, contents = "all schemas", "all that is in schemas"
	submission := ledger.Submission{Call: call}
	var statement *ddl.Statement
	if checkLength(req.Sql) == nil {
		statement, _ = ddl.Parse(req.Sql) // one that is malformed changes nothing
	}
	names := []string{req.Name}
	if statement != nil {
		names = append(names, statement.Name, statement.NewName)
	}
	for _, name := range names {
		if subject := "name " + syntax.Fold(name); name != "" && !slices.Contains(submission.Changes, subject) {
			submission.Changes, submission.Follows = append(submission.Changes, subject), append(submission.Follows, subject)
		}
	}
	switch {
	case statement == nil:
	case statement.Kind == ddl.Schema:
		submission.Changes, submission.Follows = append(submission.Changes, schemas), append(submission.Follows, schemas, contents)
	default:
		submission.Changes, submission.Follows = append(submission.Changes, contents), append(submission.Follows, schemas)
	}
	return submission
}

func (s *Service) admitSubmission(ctx context.Context, submission ledger.Submission) error {
	ctx, cancel := patiently(ctx)
	defer cancel()
	return s.Ledger.AdmitSubmission(ctx, submission)
}

func (s *Service) admit(ctx context.Context, call ledger.Call) error {
	ctx, cancel := patiently(ctx)
	defer cancel()
	return s.Ledger.Admit(ctx, call)
}

// onlyAsks is for the procedures that can also be used to read, as that of the policy is with an empty request.
func onlyAsks(req connect.AnyRequest) bool {
	drain, _ := req.Any().(*api.DrainRequest)
	return drain.GetWatch() || proto.Size(req.Any().(proto.Message)) == 0
}

func callOf(ctx context.Context, req connect.AnyRequest) ledger.Call {
	call := ledger.Call{User: auth.From(ctx).Name, ID: req.Header().Get(api.CallHeader), Aimed: slices.Contains(aimed, req.Spec().Procedure)}
	call.Since, _ = strconv.ParseInt(req.Header().Get(api.SinceHeader), 10, 64) // 0 knows of nothing
	if about, ok := req.Any().(interface{ GetTable() string }); ok {
		call.Table = about.GetTable()
	}
	if about, ok := req.Any().(interface{ GetSite() string }); ok && call.Table != "" {
		call.Site = piece.Site(about.GetSite())
	}
	return call
}
