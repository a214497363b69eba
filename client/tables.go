package client

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"braid/api"
)

// Tables lists the tables, with their rows and bytes by site.
func (c *Client) Tables(ctx context.Context) ([]*api.Table, error) {
	res, err := ask(ctx, c, api.BraidClient.Tables, &api.TablesRequest{})
	return res.GetTables(), err
}

// Retain says for how many days a table keeps its partitions.
func (c *Client) Retain(ctx context.Context, req *api.RetainRequest) error {
	_, err := ask(ctx, c, api.BraidClient.Retain, req)
	return err
}

// Declare says which sites a table has, and whether its partitions need seals.
func (c *Client) Declare(ctx context.Context, req *api.DeclareRequest) error {
	_, err := ask(ctx, c, api.BraidClient.Declare, req)
	return err
}

// Restrict says at which sites the values of a table's columns must stay, or ends that.
func Restrict(ctx context.Context, c *Client, req *api.RestrictRequest) (*api.RestrictResponse, error) {
	return ask(ctx, c, api.BraidClient.Restrict, req)
}

// Copies has a client's calls about tables' copies by key.
type Copies struct{ Client *Client }

// Declare says by which columns a table's rows are copied to other sites ahead of jobs.
func (c Copies) Declare(ctx context.Context, req *api.CopyByRequest) error {
	_, err := ask(ctx, c.Client, api.BraidClient.CopyBy, req)
	return err
}

// Release lets an output, or a table that was made in SQL, leave its region.
func Release(ctx context.Context, c *Client, req *api.ReleaseRequest) error {
	_, err := ask(ctx, c, api.BraidClient.Release, req)
	return err
}

// Seal says that the client's site has loaded all of a partition.
func (c *Client) Seal(ctx context.Context, table, partition string) error {
	_, err := ask(ctx, c, api.BraidClient.Seal, &api.SealRequest{Table: table, Site: c.site, Partition: partition})
	return err
}

// SealDespiteFailure does so even if a load into the partition has failed.
func (c *Client) SealDespiteFailure(ctx context.Context, table, partition string) error {
	_, err := ask(ctx, c, api.BraidClient.Seal, &api.SealRequest{Table: table, Site: c.site, Partition: partition, DespiteFailure: true})
	return err
}

// Drop removes an output, a table, or some of a table's rows or a column. It first finds what the
// request means now, so that a repeat of it removes nothing newer.
func (c *Client) Drop(ctx context.Context, req *api.DropRequest, unheard ...OnUnheard) (err error) {
	// A table that has gained rows meanwhile is left as it is, and the drop begins again.
	const tries = 5
	for range tries {
		if err = c.dropAsNow(ctx, proto.CloneOf(req), unheard); connect.CodeOf(err) != connect.CodeAborted || req.GetTable() == "" || req.Version != 0 {
			break
		}
	}
	return err
}

// OnUnheard is told, after a drop of some rows, of the sites that did not answer. The loads that those have yet to report stay,
// and hold the jobs that read them until they are dropped or forgone.
type OnUnheard func(sites []string)

func (c *Client) dropAsNow(ctx context.Context, req *api.DropRequest, onUnheard []OnUnheard) error {
	var unheard []string
	if req.GetTable() == "" {
		out, err := c.FindOutput(ctx, &api.OutputRequest{Job: req.GetOutput(), JobOnly: true})
		if err == nil {
			req.Subject = &api.DropRequest_Output{Output: out.Job.Id}
		} else if connect.CodeOf(err) != connect.CodeDataLoss { // a record that cannot be decoded can still be dropped
			return err
		}
	} else if req.Version == 0 {
		now, err := ask(ctx, c, api.BraidClient.Tables, &api.TablesRequest{UpToDate: req.GetTable()})
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(now.Tables, func(t *api.Table) bool { return strings.EqualFold(t.Name, req.GetTable()) }); i >= 0 {
			req.Version, unheard = now.Tables[i].Version, now.UnheardSites
		}
	}
	_, err := ask(ctx, c, api.BraidClient.Drop, req)
	for i := 0; i < len(onUnheard) && err == nil && len(unheard) > 0; i++ {
		onUnheard[i](unheard)
	}
	return err
}

// Loads lists a table's loads, and the rows that can be brought back.
func (c *Client) Loads(ctx context.Context, req *api.LoadsRequest) (*api.LoadsResponse, error) {
	return ask(ctx, c, api.BraidClient.Loads, req)
}

// Revert undoes a load that replaced rows at the client's site.
func (c *Client) Revert(ctx context.Context, table, load string, options ...RevertOption) (*api.RevertResponse, error) {
	req := &api.RevertRequest{Table: table, Site: c.site, Load: load}
	for _, apply := range options {
		apply(req)
	}
	return ask(ctx, c, api.BraidClient.Revert, req)
}

// A RevertOption changes what Revert allows.
type RevertOption func(*api.RevertRequest)

// KeepTypes lets a revert go on though later loads keep a column as wide as its load made it.
func KeepTypes(keep bool) RevertOption {
	return func(req *api.RevertRequest) { req.KeepTypes = keep }
}

// A Load adds splits to a table at the client's site: all of them, at Commit,
// or none. It has what the site said when it began.
type Load struct {
	*api.BeginLoadResponse
	// EndsCommand is set, before Commit, if the load's command has nothing more to load. It spares jobs a write's wait.
	EndsCommand bool
	// Allows may be set before Commit too. It becomes the widenings of CommitLoadRequest.
	Allows []string

	client *Client
	// unreached has the holders that have failed to take a split.
	mu        sync.Mutex
	unreached []string
}

// BeginLoad opens a load of some input files, and fills in the request's site. If none
// of them is to be loaded, it opens nothing, and the result's Load is nil.
func (c *Client) BeginLoad(ctx context.Context, req *api.BeginLoadRequest) (*Load, error) {
	req.Site = c.site
	res, err := ask(ctx, c, api.BraidClient.BeginLoad, req)
	if err != nil {
		return nil, err
	}
	return &Load{BeginLoadResponse: res, client: c}, nil
}

const (
	// A page is cut at either limit. The first is the site's.
	pageSplits, pageBytes = 1024, 4 << 20
	// commitBytes is the most that a commit says of splits itself. It spares a small load a call and a file.
	commitBytes = 256 << 10
	pagesAtOnce = 4
)

// Commit adds the splits, which have these columns, to the table. It is refused
// with connect.CodeAborted if another load has added one of the sources
// meanwhile: abort this one, and begin again.
func (l *Load) Commit(ctx context.Context, columns []*api.Column, splits []*api.Split) error {
	var pages [][]*api.Split
	first, size := 0, 0
	for i, split := range splits {
		if size += proto.Size(split); i+1-first == pageSplits || size >= pageBytes || i+1 == len(splits) && size > commitBytes {
			pages, first, size = append(pages, splits[first:i+1]), i+1, 0
		}
	}
	commit := &api.CommitLoadRequest{Load: l.Load, Columns: columns, Pages: make([]*api.File, len(pages)), Splits: splits[first:]}
	commit.EndsCommand, commit.Widenings = l.EndsCommand, l.Allows
	listing, listCtx := errgroup.WithContext(ctx)
	listing.SetLimit(pagesAtOnce)
	for i, page := range pages {
		listing.Go(func() (err error) {
			commit.Pages[i], err = ask(listCtx, l.client, api.BraidClient.ListSplits, &api.ListSplitsRequest{Load: l.Load, Columns: columns, Splits: page})
			return err
		})
	}
	if err := listing.Wait(); err != nil {
		return err
	}
	_, err := ask(ctx, l.client, api.BraidClient.CommitLoad, commit)
	return err
}

// Abort frees the splits of a load that was not committed.
func (l *Load) Abort(ctx context.Context) error { return l.client.AbortLoad(ctx, l.Load.Id) }

// AnnounceLoad says how far a command has come, and fills in the request's site. Without a command, it only gives
// an id. Hold the result until the command has loaded its files or has given up.
func (c *Client) AnnounceLoad(ctx context.Context, req *api.AnnounceLoadRequest) (*Load, error) {
	req.Site = c.site
	load, err := ask(ctx, c, api.BraidClient.AnnounceLoad, req)
	if err != nil {
		return nil, err
	}
	return &Load{BeginLoadResponse: &api.BeginLoadResponse{Load: load}, client: c}, nil
}

// Forgo says that the client's site will do without the files of its failed loads into some partitions, or into all if none is given.
// If any loaders are named, that goes only for theirs.
func (c *Client) Forgo(ctx context.Context, table string, partitions []string, loaders ...string) error {
	if len(loaders) == 0 {
		loaders = []string{""}
	}
	for _, loader := range loaders {
		if _, err := ask(ctx, c, api.BraidClient.Forgo, &api.ForgoRequest{Table: table, Site: c.site, Partitions: partitions, Loader: loader}); err != nil {
			return err
		}
	}
	return nil
}

// AbortLoad does what Abort does for a load at the client's site that is open or was interrupted, given its id.
func (c *Client) AbortLoad(ctx context.Context, id string) error {
	_, err := ask(ctx, c, api.BraidClient.AbortLoad, &api.AbortLoadRequest{Load: &api.Load{Id: id, Site: c.site}})
	return err
}

// Interrupt gives up a load that was begun as resumable, but has the site keep its splits for Reuse.
func (l *Load) Interrupt(ctx context.Context) error {
	_, err := ask(ctx, l.client, api.BraidClient.AbortLoad, &api.AbortLoadRequest{Load: l.Load, KeepSplits: true})
	return err
}

// Reuse stands in for Put, for splits that an earlier load of the table stored. It reports whether the site still had them all.
func (l *Load) Reuse(ctx context.Context, from string, splits []*api.Split) (bool, error) {
	for some := range slices.Chunk(splits, pageSplits) {
		req := &api.ReuseSplitsRequest{Load: l.Load, From: from}
		for _, split := range some {
			req.Files = append(req.Files, split.File)
		}
		if res, err := ask(ctx, l.client, api.BraidClient.ReuseSplits, req); !res.GetReused() {
			return false, err
		}
	}
	return true, nil
}

// Readers says which of the site's nodes can read files in the client's place.
func (c *Client) Readers(ctx context.Context) (*api.ReadersResponse, error) {
	return ask(ctx, c, api.BraidClient.Readers, &api.ReadersRequest{Site: c.site})
}

// ReadFiles has one of them describe or convert some files.
func (c *Client) ReadFiles(ctx context.Context, req *api.ReadFilesRequest) (*api.ReadFilesResponse, error) {
	return ask(ctx, c, api.BraidClient.ReadFiles, req)
}

// Hold keeps the load open until the context ends. The site gives up a load that
// is not held, after a minute by default.
func (l *Load) Hold(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(api.RenewEvery):
			_, _ = ask(ctx, l.client, api.BraidClient.RenewLoad, l.Load) // if the load is lost, Commit says so
		}
	}
}

// Catalog lists what a query can name, or the tables that one query reads.
func (c *Client) Catalog(ctx context.Context, req *api.CatalogRequest) (*api.CatalogResponse, error) {
	return ask(ctx, c, api.BraidClient.Catalog, req)
}
