package client

import (
	"context"

	"braid/api"
)

// Users lists the cluster's users.
func (c *Client) Users(ctx context.Context) ([]*api.User, error) {
	res, err := ask(ctx, c, api.BraidClient.Users, &api.UsersRequest{})
	return res.GetUsers(), err
}

// SetUser adds a user, or replaces a user's roles and token. It returns the new
// token, of which the cluster sees only the hash.
func (c *Client) SetUser(ctx context.Context, user *api.User) (token string, err error) {
	token = NewToken()
	return token, c.SetUserWithToken(ctx, user, token)
}

// SetUserWithToken is SetUser for a caller who has saved a NewToken first, since the old one stops working.
func (c *Client) SetUserWithToken(ctx context.Context, user *api.User, token string) error {
	_, err := ask(ctx, c, api.BraidClient.SetUser, &api.SetUserRequest{User: user, TokenHash: HashToken(token)})
	return err
}

// RevokeUser makes a user's token worthless. The user's jobs go on.
func (c *Client) RevokeUser(ctx context.Context, name string) error {
	_, err := ask(ctx, c, api.BraidClient.RevokeUser, &api.RevokeUserRequest{Name: name})
	return err
}

// CapPriority sets the highest priority that a user may give a job. Nil lifts the cap.
func (c *Client) CapPriority(ctx context.Context, user string, highest *int32) error {
	_, err := ask(ctx, c, api.BraidClient.CapPriority, &api.CapPriorityRequest{User: user, MaxPriority: highest})
	return err
}

// GiveName lets a user, and no other but an administrator, submit jobs of a name from now on.
func (c *Client) GiveName(ctx context.Context, user, name string) error {
	_, err := ask(ctx, c, api.BraidClient.GiveName, &api.GiveNameRequest{User: user, Name: name})
	return err
}

// Grants lists who may read one table, or each.
func Grants(ctx context.Context, c *Client, req *api.GrantsRequest) ([]*api.Grant, error) {
	res, err := ask(ctx, c, api.BraidClient.Grants, req)
	return res.GetGrants(), err
}
