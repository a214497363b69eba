package main

import (
	"context"
	"slices"
	"strings"

	"braid/api"
	"braid/internal/base/shell"
)

// declarationLost gives the command that would declare a table again, if a drop takes its declaration.
func (s *session) declarationLost(ctx context.Context, req *api.DropRequest) (string, error) {
	if req.GetTable() == "" || req.Partition+req.Site+req.Load+req.Column != "" {
		return "", nil
	}
	tables, err := s.Tables(ctx)
	i := slices.IndexFunc(tables, func(t *api.Table) bool { return strings.EqualFold(t.Name, req.GetTable()) })
	if i < 0 {
		return "", err
	}
	return declarationOf(tables[i]), nil
}

// declarationOf gives the command that declares a table as it is, or "" if it has no declaration.
func declarationOf(table *api.Table) (command string) {
	add := func(flag string, values ...string) {
		if value := strings.Join(values, ","); value != "" {
			command += " " + flag + " " + shell.Word(value)
		}
	}
	add("--sites", table.DeclaredSites...)
	add("--seal-by", table.SealBy...)
	add("--date", table.Date)
	add("--watermark", table.Watermark.GetColumn())
	if lateness := table.Watermark.GetLateness(); lateness != nil {
		add("--lateness", lateness.AsDuration().String())
	}
	if table.Irregular {
		command += " --irregular"
	}
	if command == "" {
		return ""
	}
	return "braid declare " + shell.Word(table.Name) + command
}
