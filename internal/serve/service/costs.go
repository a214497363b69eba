package service

// This file says what each procedure's calls may hold of their user's budget.

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/internal/serve/budget"
)

// These are reserved for an answer until a procedure's answers turn out to take more.
const (
	// oneRecord is for an answer about one load or user.
	oneRecord = 256 << 10
	// oneFile is for one that comes from a job's SQL, a manifest or a list of files, or that streams a file.
	oneFile = 2 << 20
	// oneListing is for one that grows with the cluster's tables, jobs or users.
	oneListing = 16 << 20
)

func costOf(procedure string, c Config) budget.Cost {
	cost := budget.Cost{Request: maxRequest, Dir: c.Store.TempDir, Decoded: mostDecoded, Answer: oneRecord}
	switch procedure {
	case api.BraidPutSplitProcedure, api.BraidPutEnvironmentChunkProcedure:
		cost.Streamed = true
	case api.BraidBeginLoadProcedure, api.BraidAnnounceLoadProcedure, api.BraidFollowProcedure, api.BraidLoadedFilesProcedure:
		cost.Request, cost.Answer = maxLoadRequest, oneFile
	case api.BraidListSplitsProcedure, api.BraidCommitLoadProcedure, api.BraidReadFilesProcedure:
		cost.Request = maxPageRequest
	case api.BraidSubmitProcedure:
		if c.Programs {
			cost.Request += maxProgram
		}
	case api.BraidStatusProcedure, api.BraidExplainProcedure, api.BraidGetOutputProcedure, api.BraidPlanReadProcedure, api.BraidReadPartProcedure,
		api.BraidSelectPartProcedure, api.BraidBackupProcedure, api.BraidNodesProcedure, api.BraidDoctorProcedure, api.BraidForecastProcedure,
		api.BraidGetJobProcedure, api.BraidWatchProcedure, api.BraidCancelProcedure, api.BraidRetryProcedure:
		cost.Answer = oneFile
	case api.BraidJobsProcedure, api.BraidHistoryProcedure, api.BraidTablesProcedure, api.BraidCatalogProcedure, api.BraidLoadsProcedure,
		api.BraidGrantsProcedure, api.BraidUsersProcedure:
		cost.Answer, cost.Lists = oneListing, true
	}
	return cost
}

// settlingRequests gives back what was reserved for decoding a request, and was not needed.
func settlingRequests(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		budget.Decoded(ctx, grown(req.Any().(proto.Message).ProtoReflect()))
		return next(ctx, req)
	}
}
