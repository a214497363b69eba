package service

// This file says, for every procedure, who may call it and how it keeps to the grants. A node does not start if one is missing.

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	"braid/api"
	"braid/internal/serve/auth"
)

// A procedure needs both of these.
type procedure struct {
	role  auth.Role
	guard guard
}

var procedures = map[string]procedure{
	api.BraidNodesProcedure:    {auth.Monitor, showsNoData},
	api.BraidDoctorProcedure:   {auth.Monitor, inHandler("package survey")},
	api.BraidForecastProcedure: {auth.Monitor, inHandler("package survey")},

	api.BraidJobsProcedure:       {auth.Read, inHandler("jobsFor")},
	api.BraidHistoryProcedure:    {auth.Read, inHandler("History")},
	api.BraidGetJobProcedure:     {auth.Read, onAnswer(redactJob)},
	api.BraidStatusProcedure:     {auth.Read, onAnswer(redactStatus)},
	api.BraidWatchProcedure:      {auth.Read, onAnswer(redactStatus)},
	api.BraidExplainProcedure:    {auth.Read, onAnswer(checkExplanation)}, // of SQL: the preparer
	api.BraidTablesReadProcedure: {auth.Read, inHandler("the preparer")},
	api.BraidGetOutputProcedure:  {auth.Read, onAnswer(checkOutput)},
	api.BraidReadPartProcedure:   {auth.Read, onRequest(checkWholePart)},
	api.BraidTablesProcedure:     {auth.Read, onAnswer(keepReadableTables)},
	api.BraidCatalogProcedure:    {auth.Read, inHandler("a listing, or the preparer")},
	api.BraidGrantsProcedure:     {auth.Read, inHandler("Grants")},
	api.BraidLoadsProcedure:      {auth.Read, onRequest(checkLoads)}, // its readers: jobsFor
	api.BraidKeepProcedure:       {auth.Read, showsNoData},           // to change it: Administer

	api.BraidSubmitProcedure:     {auth.Submit, onAnswer(redactJob)}, // a new job: the preparer
	api.BraidPlanReadProcedure:   {auth.Submit, onAnswer(checkReadPlan)},
	api.BraidSelectPartProcedure: {auth.Submit, onRequest(checkSelectedPart)},
	api.BraidCancelProcedure:     {auth.Submit, onAnswer(redactChange)},
	api.BraidRetryProcedure:      {auth.Submit, onAnswer(redactChange)}, // and checkRetry
	api.BraidDropProcedure:       {auth.Submit, showsNoData},            // of a table: Administer

	api.BraidEnvironmentsProcedure:        {auth.Read, showsNoData},
	api.BraidBeginEnvironmentProcedure:    {auth.Submit, showsNoData},
	api.BraidPutEnvironmentChunkProcedure: {auth.Submit, showsNoData},
	api.BraidAddEnvironmentProcedure:      {auth.Submit, showsNoData},
	api.BraidRemoveEnvironmentProcedure:   {auth.Submit, showsNoData},

	api.BraidAnnounceLoadProcedure: {auth.Load, showsNoData},
	api.BraidFollowProcedure:       {auth.Load, showsNoData},
	api.BraidLoadedFilesProcedure:  {auth.Load, forLoaders},
	api.BraidForgoProcedure:        {auth.Load, showsNoData},
	api.BraidBeginLoadProcedure:    {auth.Load, forLoaders},
	api.BraidPutSplitProcedure:     {auth.Load, showsNoData},
	api.BraidReuseSplitsProcedure:  {auth.Load, showsNoData},
	api.BraidReadersProcedure:      {auth.Load, showsNoData},
	api.BraidReadFilesProcedure:    {auth.Load, forLoaders},
	api.BraidListSplitsProcedure:   {auth.Load, showsNoData},
	api.BraidCommitLoadProcedure:   {auth.Load, showsNoData},
	api.BraidRevertProcedure:       {auth.Load, inHandler("jobsFor")}, // in a sealed partition: Administer
	api.BraidAbortLoadProcedure:    {auth.Load, showsNoData},
	api.BraidRenewLoadProcedure:    {auth.Load, showsNoData},
	api.BraidAttachProcedure:       {auth.Load, onRequest(checkAttach)},
	api.BraidSealProcedure:         {auth.Load, showsNoData},

	api.BraidBackupProcedure:      administrative,
	api.BraidBackupSavedProcedure: administrative,
	api.BraidDetachProcedure:      administrative,
	api.BraidRetainProcedure:      administrative,
	api.BraidDeclareProcedure:     administrative,
	api.BraidRestrictProcedure:    administrative,
	api.BraidCopyByProcedure:      administrative,
	api.BraidReleaseProcedure:     administrative,
	api.BraidInviteProcedure:      administrative,
	api.BraidDrainProcedure:       administrative,
	api.BraidDeclareLostProcedure: administrative,
	api.BraidRemoveProcedure:      administrative,
	api.BraidUsersProcedure:       administrative,
	api.BraidSetUserProcedure:     administrative,
	api.BraidCapPriorityProcedure: administrative,
	api.BraidGiveNameProcedure:    administrative,
	api.BraidRevokeUserProcedure:  administrative,
}

// A guard is one of: a check of the request, a check of each answer, or a statement of why neither is needed.
type guard struct {
	request, answer func(context.Context, *Service, any) error
	// message is the one that the check takes.
	message protoreflect.FullName
	// because is the statement.
	because string
}

var (
	// showsNoData is refused for a procedure whose answer can hold one of the dataMessages.
	showsNoData = guard{because: "its answer has nothing from a table or a job"}
	forLoaders  = guard{because: "its answer has the table's columns, which a loader needs, and what is in the loader's own files"}

	administrative = procedure{auth.Administer, guard{because: "an administrator may read everything"}}
)

// inHandler is for a check that needs more than the messages have. It names the code that makes the check.
func inHandler(where string) guard { return guard{because: "checked by " + where} }

type message interface{ ProtoReflect() protoreflect.Message }

// onRequest checks a request before its handler sees it.
func onRequest[M message](check func(context.Context, *Service, M) error) guard {
	g := onAnswer(check)
	g.request, g.answer = g.answer, nil
	return g
}

// onAnswer checks each answer before it is sent, and may take things out of it. A handler
// that has asked the ledger's leader has brought the nearest voter up to date by then.
func onAnswer[M message](check func(context.Context, *Service, M) error) guard {
	var none M
	return guard{
		message: none.ProtoReflect().Descriptor().FullName(),
		answer:  func(ctx context.Context, s *Service, m any) error { return check(ctx, s, m.(M)) },
	}
}

// dataMessages tell of rows, columns or SQL.
var dataMessages = []message{(*api.Job)(nil), (*api.Column)(nil), (*api.ColumnStats)(nil), (*api.Stage)(nil), (*api.StageStatus)(nil),
	(*api.Part)(nil), (*api.Chunk)(nil), (*api.TableLoad)(nil)}

func holdsData(m protoreflect.MessageDescriptor) bool {
	for _, data := range dataMessages {
		if data.ProtoReflect().Descriptor() == m {
			return true
		}
	}
	for i := range m.Fields().Len() {
		if inner := m.Fields().Get(i).Message(); inner != nil && holdsData(inner) {
			return true
		}
	}
	return false
}

// checkProcedures goes by the protocol's own list, so that none can be missed.
func checkProcedures(all map[string]procedure) error {
	service := api.File_braid_proto.Services().Get(0)
	for i := range service.Methods().Len() {
		method := service.Methods().Get(i)
		p := all[fmt.Sprintf("/%s/%s", service.FullName(), method.Name())]
		switch g := p.guard; {
		case p.role == "" || g.request == nil && g.answer == nil && g.because == "":
			return fmt.Errorf("procedure %s needs a role and a guard", method.Name())
		case g.request != nil && g.message != method.Input().FullName(), g.answer != nil && g.message != method.Output().FullName():
			return fmt.Errorf("the guard of procedure %s is for another message", method.Name())
		case g.because == showsNoData.because && holdsData(method.Output()):
			return fmt.Errorf("procedure %s can show data, and so needs a check", method.Name())
		}
	}
	return nil
}

// guarding applies a guard to one procedure's messages.
type guarding struct {
	guard
	service *Service
}

func (g guarding) apply(ctx context.Context, check func(context.Context, *Service, any) error, m any) error {
	if check == nil {
		return nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	return check(ctx, g.service, m)
}

func (g guarding) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if err := g.apply(ctx, g.request, req.Any()); err != nil {
			return nil, err
		}
		res, err := next(ctx, req)
		if err == nil {
			err = g.apply(ctx, g.answer, res.Any())
		}
		if err != nil {
			return nil, err
		}
		return res, nil
	}
}

func (g guarding) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, guardedStream{conn, ctx, g})
	}
}

func (guarding) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type guardedStream struct {
	connect.StreamingHandlerConn
	ctx context.Context
	by  guarding
}

func (s guardedStream) Receive(m any) error {
	if err := s.StreamingHandlerConn.Receive(m); err != nil {
		return err
	}
	return s.by.apply(s.ctx, s.by.request, m)
}

func (s guardedStream) Send(m any) error {
	if err := s.by.apply(s.ctx, s.by.answer, m); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(m)
}
