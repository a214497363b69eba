package client

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
)

// Nodes lists the cluster's nodes.
func (c *Client) Nodes(ctx context.Context) (*api.NodesResponse, error) {
	return ask(ctx, c, api.BraidClient.Nodes, &api.NodesRequest{})
}

// Doctor checks the whole cluster.
func (c *Client) Doctor(ctx context.Context) (*api.DoctorResponse, error) {
	return ask(ctx, c, api.BraidClient.Doctor, &api.DoctorRequest{})
}

// Invite makes a token with which machines can join a site, or any site if it is empty.
func (c *Client) Invite(ctx context.Context, site string, valid time.Duration) (*api.Invitation, error) {
	return ask(ctx, c, api.BraidClient.Invite, &api.InviteRequest{Site: site, Valid: durationpb.New(valid)})
}

// Drain starts to move everything off a node or a site, and returns what still
// stands in the way of removing it. Call it again until that is nothing. A
// site's input moves only once it has been given an heir.
func (c *Client) Drain(ctx context.Context, name, heir string) (obstacles []string, err error) {
	res, err := ask(ctx, c, api.BraidClient.Drain, &api.DrainRequest{Name: name, Heir: heir})
	return res.GetObstacles(), err
}

// DrainObstacles says what a drain still waits for. Unlike Drain it begins none, and fails if the drain has been undone.
func (c *Client) DrainObstacles(ctx context.Context, name string) ([]string, error) {
	res, err := ask(ctx, c, api.BraidClient.Drain, &api.DrainRequest{Name: name, Watch: true})
	return res.GetObstacles(), err
}

// Undrain puts a draining node or site back in service.
func (c *Client) Undrain(ctx context.Context, name string) error {
	_, err := ask(ctx, c, api.BraidClient.Drain, &api.DrainRequest{Name: name, Undo: true})
	return err
}

// Remove locks a drained node or site out for good. With force it need not have
// been drained, and whatever only it holds is lost. Without, this waits while the copies that stay are read back.
func (c *Client) Remove(ctx context.Context, name string, force bool) error {
	for {
		_, err := ask(ctx, c, api.BraidClient.Remove, &api.RemoveRequest{Name: name, Force: force})
		if connect.CodeOf(err) != connect.CodeAborted {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(time.Second):
		}
	}
}

// DeclareLost has a dark site's outputs copied again at once.
func (c *Client) DeclareLost(ctx context.Context, site string) error {
	_, err := ask(ctx, c, api.BraidClient.DeclareLost, &api.DeclareLostRequest{Site: site})
	return err
}
