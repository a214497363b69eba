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
)

func tablesVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tables [TABLE]",
		Short: "List tables with their rows and bytes by site, or describe one",
		Args:  cobra.MaximumNArgs(1),
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		return s.showTables(ctx, args)
	})
}

// showTables lists all tables, or describes the one that is named.
func (s *session) showTables(ctx context.Context, named []string) error {
	tables, err := s.Tables(ctx)
	if err != nil {
		return err
	}
	if len(named) == 0 {
		return list(s, tables, tablesHeader, tableRows)
	}
	i := slices.IndexFunc(tables, func(t *api.Table) bool { return strings.EqualFold(t.Name, named[0]) })
	if i < 0 {
		return exitError{exitRefused, fmt.Errorf("there is no table %s; `braid tables` lists them", named[0])}
	}
	return s.say(tables[i], "%s", strings.TrimSpace(describeTable(tables[i])))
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
	columns := [][]string{{"COLUMN", "TYPE"}}
	for _, c := range table.Columns {
		columns = append(columns, []string{c.Name, c.Type})
	}
	text := align(columns) + "\n" + align(append([][]string{tablesHeader}, tableRows(table)...))
	if len(table.SealBy) > 0 {
		text += "\nJobs wait until each " + strings.Join(table.SealBy, " and ") + " is sealed by: " + strings.Join(table.DeclaredSites, ", ")
	} else if len(table.DeclaredSites) > 0 {
		text += "\nDeclared sites: " + strings.Join(table.DeclaredSites, ", ")
	}
	if table.Irregular {
		text += "\nDeclared irregular: no job waits for a site that lacks a date"
	}
	if table.RetentionDays > 0 {
		text += "\nPartitions are kept for " + count(int(table.RetentionDays), "day")
	}
	if table.ExpiredUpTo != "" {
		text += "\nRows up to " + table.ExpiredUpTo + " have expired"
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
