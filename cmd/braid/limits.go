package main

import (
	"github.com/spf13/pflag"

	"braid/api"
	"braid/internal/base/piece"
)

// aboutLimits says what each limit bounds, and what applies if nobody sets it.
var aboutLimits = map[piece.Resource]struct{ bounds, byDefault string }{
	piece.Scratch: {"a job's intermediate files at any one site", "as much as fits"},
	piece.Spill:   {"what any one task writes to its node's disk", "half of the node's room"},
	piece.Output:  {"a job's output", "what would fill half of all disks with its copies"},
	piece.Time:    {"a job's running time, without its waits", "6h"},
	piece.Egress:  {"what a job sends between sites", "any amount"},
}

func addLimitFlags(flags *pflag.FlagSet, limits *piece.Limits) {
	for _, r := range piece.Resources {
		flags.Var(limitFlag{r, limits}, r.Flag(), "limit "+aboutLimits[r].bounds)
	}
}

// A limitFlag sets one of some limits.
type limitFlag struct {
	resource piece.Resource
	limits   *piece.Limits
}

func (f limitFlag) Set(text string) (err error) {
	f.limits[f.resource], err = f.resource.Parse(text)
	return err
}

func (f limitFlag) String() string {
	if f.limits[f.resource] == 0 {
		return ""
	}
	return f.resource.Format(f.limits[f.resource])
}

func (f limitFlag) Type() string {
	if f.resource == piece.Time {
		return "duration"
	}
	return "size"
}

// limitRows are the policy's limits, as `braid policy` lists them.
func limitRows(limits *api.Limits) (rows [][]string) {
	for _, r := range piece.Resources {
		row := []string{r.Flag(), "default", aboutLimits[r].bounds + "; by default " + aboutLimits[r].byDefault}
		if amount := limits.Amounts()[r]; amount > 0 {
			row[1] = r.Format(amount)
		}
		rows = append(rows, row)
	}
	return rows
}
