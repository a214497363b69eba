package client

import (
	"context"

	"braid/api"
)

// A Follower has the calls that only a loader makes which keeps following some folders.
type Follower struct{ Client *Client }

// LoadedFiles says which bytes of some files the client's site has, and fills in the request's site.
func (f Follower) LoadedFiles(ctx context.Context, req *api.LoadedFilesRequest) (*api.LoadedFilesResponse, error) {
	req.Site = f.Client.site
	return ask(ctx, f.Client, api.BraidClient.LoadedFiles, req)
}

// Report says what the follower lacks, and fills in the request's site and its command's id. Call hold until the
// next report, or the site takes the follower for dead.
func (f Follower) Report(ctx context.Context, req *api.FollowRequest) (hold func(context.Context), _ error) {
	standby, err := f.Client.AnnounceLoad(ctx, &api.AnnounceLoadRequest{Table: req.Table})
	if err != nil {
		return nil, err
	}
	req.Site, req.Command.Id = f.Client.site, standby.Load.Id
	_, err = ask(ctx, f.Client, api.BraidClient.Follow, req)
	return standby.Hold, err
}
