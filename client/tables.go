package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"

	"braid/api"
)

// Tables lists the tables, with their rows and bytes by site.
func (c *Client) Tables(ctx context.Context) ([]*api.Table, error) {
	res, err := ask(ctx, c, api.BraidClient.Tables, &api.TablesRequest{})
	return res.GetTables(), err
}

// Declare says which sites a table has, and whether its partitions need seals.
func (c *Client) Declare(ctx context.Context, req *api.DeclareRequest) error {
	_, err := ask(ctx, c, api.BraidClient.Declare, req)
	return err
}

// Seal says that the client's site has loaded all of a partition.
func (c *Client) Seal(ctx context.Context, table, partition string) error {
	_, err := ask(ctx, c, api.BraidClient.Seal, &api.SealRequest{Table: table, Site: c.site, Partition: partition})
	return err
}

// Drop removes an output, a table or a table's partition.
func (c *Client) Drop(ctx context.Context, req *api.DropRequest) error {
	_, err := ask(ctx, c, api.BraidClient.Drop, req)
	return err
}

// FindSources says which input files the client's site has loaded already.
func (c *Client) FindSources(ctx context.Context, table string, sources []*api.Source) (*api.FindSourcesResponse, error) {
	return ask(ctx, c, api.BraidClient.FindSources, &api.FindSourcesRequest{Table: table, Site: c.site, Sources: sources})
}

// A Load adds splits to a table at the client's site: all of them, at Commit,
// or none.
type Load struct {
	// Columns are the table's. Splits must have these types.
	Columns []*api.Column

	client *Client
	id     string
}

// BeginLoad opens a load of rows with these columns.
func (c *Client) BeginLoad(ctx context.Context, table string, columns []*api.Column) (*Load, error) {
	res, err := ask(ctx, c, api.BraidClient.BeginLoad, &api.BeginLoadRequest{Table: table, Site: c.site, Columns: columns})
	if err != nil {
		return nil, err
	}
	return &Load{Columns: res.Columns, client: c, id: res.Load}, nil
}

// Put stores the load's index'th split, a Parquet file, on the site's nodes.
func (l *Load) Put(ctx context.Context, index int, split io.ReadSeeker) (*api.File, error) {
	sum := sha256.New()
	size, err := io.Copy(sum, split)
	if err != nil {
		return nil, err
	}
	file := &api.File{Hash: sum.Sum(nil), Size: size}
	return file, l.client.try(ctx, l.client.patience, func(node api.BraidClient) error {
		if _, err := split.Seek(0, io.SeekStart); err != nil {
			return err
		}
		return putSplit(ctx, node, &api.PutSplitRequest{Load: l.id, Site: l.client.site, File: file, Index: int32(index)}, split)
	})
}

func putSplit(ctx context.Context, node api.BraidClient, head *api.PutSplitRequest, split io.Reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := node.PutSplit(ctx)
	if err != nil {
		return err
	}
	buffer := make([]byte, api.ChunkSize)
	// When a send fails, it is the response that says why.
	for message := head; stream.Send(message) == nil; {
		n, err := split.Read(buffer)
		if n == 0 && errors.Is(err, io.EOF) {
			break
		} else if n == 0 && err != nil {
			return err
		}
		message = &api.PutSplitRequest{Data: buffer[:n]}
	}
	_, err = stream.CloseAndReceive()
	return err
}

// Commit adds the splits to the table, and records the files that they came
// from. It is refused with connect.CodeAlreadyExists if another load has
// committed one of those files meanwhile.
func (l *Load) Commit(ctx context.Context, sources []*api.Source, splits []*api.Split) error {
	_, err := ask(ctx, l.client, api.BraidClient.CommitLoad, &api.CommitLoadRequest{Load: l.id, Site: l.client.site, Sources: sources, Splits: splits})
	return err
}

// Abort frees the splits of a load that was not committed.
func (l *Load) Abort(ctx context.Context) error {
	_, err := ask(ctx, l.client, api.BraidClient.AbortLoad, &api.AbortLoadRequest{Load: l.id})
	return err
}
