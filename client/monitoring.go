package client

import (
	"context"

	"connectrpc.com/connect"

	"braid/api"
)

// Forecast says when the open jobs are expected to have ended.
func Forecast(ctx context.Context, c *Client) (*api.ForecastResponse, error) {
	return ask(ctx, c, api.BraidClient.Forecast, &api.ForecastRequest{})
}

// History gives the jobs that have ended and are still kept, the oldest first, with their waits, stage times, CPU time and links.
func History(ctx context.Context, c *Client) ([]*api.JobStatus, error) {
	return collect(ctx, c, func(node api.BraidClient) (*connect.ServerStreamForClient[api.JobStatus], error) {
		return node.History(ctx, &api.HistoryRequest{})
	})
}

// TablesWithLateSites is Client.Tables, and also says which sites are late.
func TablesWithLateSites(ctx context.Context, c *Client) ([]*api.Table, error) {
	res, err := ask(ctx, c, api.BraidClient.Tables, &api.TablesRequest{LateSites: true})
	return res.GetTables(), err
}

// collect reads a whole stream, and begins again at another node if it breaks.
func collect[T any](ctx context.Context, c *Client, open func(api.BraidClient) (*connect.ServerStreamForClient[T], error)) (all []*T, err error) {
	err = c.try(ctx, c.patience, func(node api.BraidClient) error {
		stream, err := open(node)
		if err != nil {
			return err
		}
		defer stream.Close()
		for all = nil; stream.Receive(); {
			all = append(all, stream.Msg())
		}
		return stream.Err()
	})
	return all, err
}
