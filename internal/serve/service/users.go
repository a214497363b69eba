package service

import (
	"context"
	"slices"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/serve/auth"
)

// Users lists the users, without their tokens.
func (s *Service) Users(ctx context.Context, _ *api.UsersRequest) (*api.UsersResponse, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	users, err := s.Gate.Users(ctx)
	if err != nil {
		return nil, err
	}
	caps, err := priorityCaps(s.Ledger).All(ctx)
	return &api.UsersResponse{Users: each(users, func(u auth.User) *api.User {
		user := &api.User{Name: u.Name, Roles: each(u.Roles, text), Site: string(u.Site)}
		if highest, capped := caps[u.Name]; capped {
			user.MaxPriority = new(int32(highest))
		}
		return user
	})}, err
}

// SetUser adds a user, or replaces a user's token and roles.
func (s *Service) SetUser(ctx context.Context, req *api.SetUserRequest) (*api.Done, error) {
	user := auth.User{Name: req.User.GetName(), TokenHash: req.TokenHash, Site: piece.Site(req.User.GetSite())}
	for _, role := range req.User.GetRoles() {
		if !slices.Contains(auth.Roles, auth.Role(role)) {
			return nil, invalid("there is no role %q; the roles are %v", role, auth.Roles)
		}
		user.Roles = append(user.Roles, auth.Role(role))
	}
	if hash, err := piece.ParseHash(req.TokenHash); err != nil || hash.String() != req.TokenHash || len(user.Roles) == 0 {
		return nil, invalid("a user needs a role, and the SHA-256 of a token in lower-case hex")
	}
	return s.setUser(ctx, "set a user", user)
}

// RevokeUser makes a user's token worthless.
func (s *Service) RevokeUser(ctx context.Context, req *api.RevokeUserRequest) (*api.Done, error) {
	return s.setUser(ctx, "revoke a user", auth.User{Name: req.Name})
}

func (s *Service) setUser(ctx context.Context, act string, user auth.User) (*api.Done, error) {
	if err := checkName("user", user.Name); err != nil {
		return nil, err
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	var err error
	if user.TokenHash != "" { // a revocation must not wait for a signer
		user.Warrant, err = s.Manager.Warrant(ctx, user.Statement())
	}
	if err == nil {
		err = s.Gate.Set(ctx, user)
	}
	auth.Audit(ctx, act, err, "name", user.Name, "roles", user.Roles, "site", user.Site)
	if err == nil && !user.May(auth.Submit) {
		err = removeSeriesOf(ctx, ledger.SlicesOf(s.Ledger), user.Name)
	}
	return new(api.Done), err
}

// removeSeriesOf ends the work that braid does by itself in a user's name. Another user's jobs may register the same series again.
func removeSeriesOf(ctx context.Context, book ledger.Slices, user string) error {
	all, err := book.AllSeries(ctx)
	for _, series := range all {
		if series.User == user && err == nil {
			err = book.Remove(ctx, series.Recipe)
		}
	}
	return err
}
