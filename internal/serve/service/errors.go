package service

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"braid/internal/base/codec"
	"braid/internal/ledger/core"
	"braid/internal/plan"
	"braid/internal/serve/auth"
	"braid/internal/storage/keep"
)

func invalid(format string, args ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, args...))
}

// coder gives every handler's error its code.
type coder struct{}

func (coder) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		return res, coded(err)
	}
}

func (coder) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error { return coded(next(ctx, conn)) }
}

func (coder) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// coded says whose fault a handler's error is. What is not known to be the
// request's is this node's or a passing one, so another try may do better.
func coded(err error) error {
	if _, has := err.(*connect.Error); has || err == nil {
		return err
	}
	code := connect.CodeUnavailable
	switch {
	case errors.Is(err, core.ErrUnavailable):
	case isRefusal(err), errors.Is(err, core.ErrInvalid):
		code = connect.CodeInvalidArgument
	case errors.Is(err, core.ErrNotFound):
		code = connect.CodeNotFound
	case errors.Is(err, core.ErrFinished), errors.Is(err, core.ErrFenced), errors.Is(err, core.ErrForged), errors.Is(err, codec.ErrNewer):
		code = connect.CodeFailedPrecondition
	case errors.Is(err, core.ErrUndecodable):
		code = connect.CodeDataLoss
	case errors.Is(err, keep.ErrLedgerFull):
		code = connect.CodeResourceExhausted
	case errors.Is(err, core.ErrChanged):
		code = connect.CodeAborted
	case errors.Is(err, auth.ErrForbidden):
		code = connect.CodePermissionDenied
	}
	return connect.NewError(code, err)
}

func isRefusal(err error) bool { return errors.As(err, new(*plan.Refusal)) }
