package tabledb

// Agree goes by types alone. This file adds the widenings that depend on the values, which package drift records.

import (
	"slices"
	"strings"

	"braid/internal/base/drift"
	"braid/internal/base/piece"
)

// Drifted gives the schema's columns those types of other columns that its values allow.
func Drifted(own drift.Schema, others []piece.Column) []piece.Column {
	if len(own.Widenings) == 0 || slices.Equal(own.Columns, others) {
		return own.Columns
	}
	columns := slices.Clone(own.Columns)
	for i, c := range columns {
		j := slices.IndexFunc(others, func(d piece.Column) bool { return strings.EqualFold(c.Name, d.Name) })
		if j < 0 || c.Type == others[j].Type {
			continue
		}
		columns[i].Type = own.Widenings.Toward(c, others[j])
		if _, agrees := widen(c.Type, others[j].Type); !agrees && own.Widenings.Allow(drift.PlaceOf(c), drift.Any) {
			columns[i].Type = others[j].Type
		}
	}
	return columns
}

// AgreeByValues is Agree, after each side has drifted as far as it may.
func AgreeByValues(table, load drift.Schema) (drift.Schema, error) {
	drifted := slices.Clone(Drifted(table, load.Columns))
	for own, its := range pairs(load.Columns, drifted) {
		if own.Type != its.Type && load.Widenings.Allow(drift.PlaceOf(own), drift.Text) {
			drifted[slices.Index(drifted, its)].Type = drift.WithText(its, own)
		}
	}
	agreed, err := Agree(drifted, Drifted(load, drifted))
	return drift.Schema{Columns: agreed, Widenings: drift.Merge(agreed, table, load)}, err
}
