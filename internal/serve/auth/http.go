package auth

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"braid/internal/base/fair"
	"braid/internal/mesh"
	"braid/internal/serve/budget"
)

type (
	userKey  struct{}
	tokenKey struct{}
)

// With marks a context as a user's, for the queues that users share too.
func With(ctx context.Context, u User) context.Context {
	return context.WithValue(fair.For(ctx, u.Name, 0), userKey{}, u)
}

// From gives the user that With or Require put in a context. Otherwise it gives
// one with no roles.
func From(ctx context.Context) User {
	u, _ := ctx.Value(userKey{}).(User)
	return u
}

// Token is what the request showed to Require. Pass it on only to a signer.
func Token(ctx context.Context) string {
	token, _ := ctx.Value(tokenKey{}).(string)
	return token
}

// Require lets a request through only if it has the token of a user with the
// role: as a bearer token, or, for a browser, as a basic password.
func (g *Gate) Require(role Role, next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		token, bearer := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
		if !bearer {
			_, token, _ = r.BasicAuth()
		}
		u, err := g.Check(r.Context(), token)
		if err == nil {
			mesh.Vouch(r.Context(), u.Name)
			err = u.NeedAt(g.self.Node().Site(), role)
		}
		code := connect.CodeUnavailable
		switch {
		case err == nil:
			next.ServeHTTP(w, r.WithContext(With(context.WithValue(r.Context(), tokenKey{}, token), u)))
			return
		case errors.Is(err, ErrStranger):
			code = connect.CodeUnauthenticated
			w.Header().Set("WWW-Authenticate", `Basic realm="braid"`)
		case errors.Is(err, ErrForbidden):
			code = connect.CodePermissionDenied
			slog.Warn("refused", "audit", true, "user", u.Name, "path", r.URL.Path, "from", r.RemoteAddr)
		}
		_ = refusals.Write(w, r, connect.NewError(code, err)) // the caller has gone
	})
}

// Admit is Require for a route of the node's port. Each call then waits for room in its user's budget.
func (g *Gate) Admit(role Role, cost budget.Cost, next http.Handler) http.Handler {
	return g.Require(role, g.Budgets.Handler(cost, func(ctx context.Context) string { return From(ctx).Name }, next))
}

// Audit logs an administrative act of the context's user, done or refused.
func Audit(ctx context.Context, act string, err error, details ...any) {
	details = append([]any{"audit", true, "user", From(ctx).Name}, details...)
	if err != nil {
		slog.Warn(act, append(details, "err", err)...)
		return
	}
	slog.Info(act, details...)
}
