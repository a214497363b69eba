package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"braid/api"
)

// Attach makes the files in a store or folder of the client's site part of a
// table, and returns once they have all been read. It sets the request's site
// and ticket. Doing, if set, hears how it is going.
func (c *Client) Attach(ctx context.Context, req *api.AttachRequest, doing func(string)) (*api.AttachResponse, error) {
	req.Site, req.Ticket = c.site, 0
	for troubledSince := (time.Time{}); ; {
		res, err := ask(ctx, c, api.BraidClient.Attach, req)
		if err != nil || res.Ticket == 0 && res.Trouble == "" {
			return res, err
		}
		if req.Ticket = res.Ticket; doing != nil {
			doing(cmp.Or(res.Trouble, res.Doing))
		}
		if res.Trouble == "" {
			continue
		}
		if troubledSince = cmp.Or(troubledSince, time.Now()); c.patience > 0 && time.Since(troubledSince) > c.patience {
			return nil, connect.NewError(connect.CodeUnavailable, errors.New(res.Trouble))
		}
		select {
		case <-ctx.Done():
		case <-time.After(longestPause):
		}
	}
}

// Detach takes the files that a site has attached out of a table. It first finds
// what is attached now, so that a repeat of its request removes nothing newer.
func (c *Client) Detach(ctx context.Context, table, site string) error {
	tables, err := c.Tables(ctx)
	if err != nil {
		return err
	}
	for _, t := range tables {
		for _, at := range t.Sites {
			if strings.EqualFold(t.Name, table) && at.Site == site && at.Attached != "" {
				_, err := ask(ctx, c, api.BraidClient.Detach, &api.DetachRequest{Table: table, Site: site, Version: t.Version})
				return err
			}
		}
	}
	return connect.NewWireError(connect.CodeNotFound, fmt.Errorf("table %s is not attached at %s; `braid tables` shows what is", table, site))
}
