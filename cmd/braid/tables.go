package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"braid/api"
	"braid/client"
	"braid/internal/base/ddl"
)

func tablesVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tables [TABLE]",
		Short: "List tables with their rows and bytes by site, and views, macros and schemas; or describe one",
		Args:  cobra.MaximumNArgs(1),
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		return s.showTables(ctx, args)
	})
}

// showTables lists all tables, or describes the one that is named.
func (s *session) showTables(ctx context.Context, named []string) error {
	tables, err := client.TablesWithLateSites(ctx, s.Client)
	if err != nil {
		return err
	}
	catalog, err := s.Catalog(ctx, &api.CatalogRequest{Current: true, DefinedOnly: true})
	if err != nil {
		return err
	}
	defined := catalog.Relations
	if len(named) == 0 {
		if err := list(s, tables, tablesHeader, tableRows); err != nil || len(defined) == 0 {
			return err
		}
		if !s.json {
			fmt.Println()
		}
		return list(s, defined, definedHeader, definedRows)
	}
	if i := slices.IndexFunc(tables, func(t *api.Table) bool { return strings.EqualFold(t.Name, named[0]) }); i >= 0 {
		return s.say(tables[i], "%s", strings.TrimSpace(describeTable(tables[i])))
	}
	if i := slices.IndexFunc(defined, func(r *api.Relation) bool { return strings.EqualFold(definedName(r), named[0]) }); i >= 0 {
		return s.say(defined[i], "%s", strings.TrimSpace(describeDefined(defined[i])))
	}
	return exitError{exitRefused, fmt.Errorf("there is no table %s; `braid tables` lists them", named[0])}
}

// definedKinds names the things that SQL statements make.
var definedKinds = map[api.Relation_Kind]string{api.Relation_CREATED: "table", api.Relation_VIEW: "view", api.Relation_MACRO: "macro", api.Relation_SCHEMA: "schema"}

var definedHeader = []string{"MADE IN SQL", "KIND", "OWNER", "ROWS", "BYTES", "JOB"}

func definedName(r *api.Relation) string { return ddl.Key{Schema: r.Schema, Name: r.Name}.String() }

func definedRows(r *api.Relation) [][]string {
	row := []string{definedName(r), definedKinds[r.Kind], r.Owner, "", "", ""}
	if r.Kind == api.Relation_CREATED {
		copy(row[3:], []string{humanize.Comma(r.Rows), size(r.Bytes), r.Job})
	}
	if r.Python {
		row[1] = "Python function"
	}
	if r.Partial {
		row[1] = "partial table"
	}
	return [][]string{row}
}

func describeDefined(r *api.Relation) (text string) {
	if len(r.Columns) > 0 {
		text = describeColumns(r.Columns) + "\n"
	}
	return text + align(append([][]string{definedHeader}, definedRows(r)...)) + "\n" + r.Definition
}

func describeColumns(columns []*api.Column) string {
	rows := [][]string{{"COLUMN", "TYPE"}}
	for _, c := range columns {
		rows = append(rows, []string{c.Name, c.Type})
	}
	return align(rows)
}

var tablesHeader = []string{"TABLE", "SITE", "ROWS", "BYTES", "PARTITIONS", "SEALED", "ATTACHED"}

func tableRows(table *api.Table) (rows [][]string) {
	for _, site := range table.Sites {
		rows = append(rows, []string{table.Name, site.Site, humanize.Comma(site.Rows), size(site.Bytes),
			fmt.Sprint(len(site.Partitions)), fmt.Sprint(len(site.Sealed)), site.Attached})
	}
	if len(rows) == 0 {
		rows = append(rows, []string{table.Name, "-", "0", size(0), "0", "0"})
	}
	return rows
}

func describeTable(table *api.Table) string {
	text := describeColumns(table.Columns) + "\n" + align(append([][]string{tablesHeader}, tableRows(table)...))
	if len(table.SealBy) > 0 {
		text += "\nJobs wait until each " + strings.Join(table.SealBy, " and ") + " is sealed by: " + strings.Join(table.DeclaredSites, ", ")
	} else if len(table.DeclaredSites) > 0 {
		text += "\nDeclared sites: " + strings.Join(table.DeclaredSites, ", ")
	}
	if table.Date != "" {
		text += "\nDeclared date of the nights: " + table.Date
	}
	if table.Watermark != nil {
		text += "\nDeclared watermark: " + describeWatermark(table.Watermark)
	}
	for _, site := range table.Sites {
		if site.Watermark != nil {
			text += "\nWatermark of " + site.Site + ": " + inUTC(site.Watermark.AsTime())
		}
	}
	if table.Irregular {
		text += "\nDeclared irregular: no job waits for a site that lacks a date"
	}
	if table.Residency != nil {
		text += "\nResidency: " + describeResidency(table.Residency)
	}
	if table.RetentionDays > 0 {
		text += "\nPartitions are kept for " + count(int(table.RetentionDays), "day")
	}
	if table.ExpiredUpTo != "" {
		text += "\nRows up to " + table.ExpiredUpTo + " have expired"
	}
	for _, site := range table.Sites {
		if site.Late != "" {
			text += "\nLate: " + site.Late
		}
	}
	return text + "\n" + describeEmptied(table)
}

// describeEmptied has a line for each site that has yet to read a dropped column's files again.
func describeEmptied(table *api.Table) (text string) {
	for _, site := range table.Sites {
		for _, column := range slices.Sorted(maps.Keys(site.EmptiedRows)) {
			text += fmt.Sprintf("column %s is NULL in %s that site %s loaded before it was dropped; `braid load --replace` there reads their files again\n",
				column, count(site.EmptiedRows[column], "row"), site.Site)
		}
	}
	return text
}

// tellEmptied follows the loads by which a column gets another type, so that a site which is left out is seen.
func (s *session) tellEmptied(ctx context.Context, name string) {
	tables, _ := s.Tables(ctx) // the load is done, and its user may not be allowed to read
	if i := slices.IndexFunc(tables, func(t *api.Table) bool { return strings.EqualFold(t.Name, name) }); i >= 0 {
		fmt.Print(describeEmptied(tables[i]))
	}
}
