package pgwire

import (
	"cmp"
	"context"
	"fmt"

	"braid/api"
	"braid/client"
	"braid/internal/serve/pgwire/catalog"
)

// WithRelations gives a query the relations that it reads, and writes out its views. Unless current is set, the nearest voter may be behind.
func WithRelations(ctx context.Context, c *client.Client, q catalog.Query, source catalog.Source, current bool) (catalog.Query, error) {
	req := &api.CatalogRequest{Current: current}
	if source == catalog.Tables {
		req.Sql, req.SearchPath, req.Model = q.SQL, q.SearchPath, q.Settings[modelSetting]
	}
	res, err := c.Catalog(ctx, req)
	if err != nil {
		return q, err
	}
	q.SQL = cmp.Or(res.Sql, q.SQL)
	for _, r := range res.Relations {
		shown := catalog.Relation{Schema: r.Schema, Name: r.Name, Kind: cmp.Or(kinds[r.Kind], catalog.Table), Owner: r.Owner, Definition: r.Definition, Columns: api.Columns(r.Columns)}
		if source == catalog.Catalog { // a description is cached, and does not depend on these
			shown.Rows, shown.Bytes, shown.Closed, shown.Revoked = r.Rows, r.Bytes, r.Closed, r.Revoked
			shown.Options = optionsOf(r)
		}
		if r.Job != "" {
			shown.Comment = "The output of job " + r.Job
		}
		if r.Partial {
			shown.Comment += ", which is partial"
		}
		if len(r.Columns) == 0 && (r.Job != "" || r.Kind == api.Relation_VIEW) { // the API has abridged it
			shown.Comment = catalog.WithoutColumns
		}
		q.Relations = append(q.Relations, shown)
	}
	if source == catalog.Catalog {
		q.Relations = catalog.Shown(q.Relations)
	}
	return q, nil
}

// optionsOf gives a relation's reloptions. dbt needs them to put a table back as it was, and to see whether others have written to it.
func optionsOf(r *api.Relation) (options []string) {
	for _, column := range r.PartitionBy {
		options = append(options, "partition_by="+column)
	}
	if r.Writes > 0 {
		options = append(options, fmt.Sprint("writes=", r.Writes))
	}
	return options
}

// WithHistory gives a query the tables of jobs' history that it reads, as the client's user may see them.
func WithHistory(ctx context.Context, c *client.Client, q catalog.Query, reads catalog.Reads) (catalog.Query, error) {
	if len(reads.History) == 0 {
		return q, nil
	}
	jobs, err := client.History(ctx, c)
	if err == nil {
		q.History, err = catalog.HistoryOf(reads, jobs)
	}
	return q, err
}

// kinds has those of the API that are not shown as tables.
var kinds = map[api.Relation_Kind]catalog.RelationKind{api.Relation_VIEW: catalog.View, api.Relation_MACRO: catalog.Macro, api.Relation_SCHEMA: catalog.Schema}
