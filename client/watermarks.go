package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"braid/api"
)

// Watermarks says how far the client's site has delivered tables.
type Watermarks struct{ Client *Client }

// State says that the site has delivered every row of a table whose time is before through. An earlier time than the last changes nothing.
func (w Watermarks) State(ctx context.Context, table string, through time.Time) error {
	_, err := ask(ctx, w.Client, api.BraidClient.Seal, &api.SealRequest{Table: table, Site: w.Client.site, Through: timestamppb.New(through)})
	return err
}
