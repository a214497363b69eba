package main

import (
	"context"
	"fmt"
	"strings"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
)

// pretend commits a load of nights.py's table with one row for each depot of a day. All of its splits are one file that is
// not Parquet, so a job that read them would fail. To convert 2,000 real files takes half a minute.
func pretend(ctx context.Context, c *client.Client, table, day string, depots []string) error {
	request := &api.BeginLoadRequest{Table: table}
	for _, depot := range depots {
		id := piece.Name(day, depot)
		request.Sources = append(request.Sources, &api.Source{Id: id[:], Partition: fmt.Sprintf("day=%s/depot=%s", day, depot)})
	}
	open, err := c.BeginLoad(ctx, request)
	if err != nil {
		return err
	}
	stored, err := open.Put(ctx, 0, strings.NewReader(fmt.Sprint(day, depots)))
	if err != nil {
		return err
	}
	columns := []*api.Column{{Name: "v", Type: "BIGINT"}, {Name: "tag", Type: "VARCHAR"}, {Name: "day", Type: "DATE"}, {Name: "depot", Type: "BIGINT"}}
	var splits []*api.Split
	for i, depot := range depots {
		split := &api.Split{File: stored.File, Home: stored.Home, Rows: 1, Partition: request.Sources[i].Partition}
		for c, value := range []string{"1", day + "-" + depot, day, depot} {
			split.Stats = append(split.Stats, &api.ColumnStats{Column: columns[c].Name, Min: []byte(value), Max: []byte(value), Distinct: 1})
		}
		splits = append(splits, split)
	}
	return open.Commit(ctx, columns, splits)
}
