package keep

// This file says by which keys tables are copied. Package slicer acts on it, and the doctor reports it.

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/decide/slicing"
	"braid/internal/decide/waves"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// guessedValues are those of a column whose values were not counted.
const guessedValues = 1 << 16

// KeyUses has what jobs have shuffled of each table, by tabledb.TableID.
func KeyUses(l *ledger.Ledger) core.Collection[waves.Use] {
	return core.NewCollection[waves.Use](&l.Core, "key-use")
}

// Keys has what the ledger says of tables' keys. Its maps go by tabledb.TableID.
type Keys struct {
	Declared map[string]ledger.CopyKeys
	Uses     map[string]waves.Use
	Rules    tabledb.Rules
}

// ReadKeys gives the uses as they have faded by a time.
func ReadKeys(ctx context.Context, l *ledger.Ledger, now time.Time) (k Keys, _ error) {
	var badDeclared, badUses, badRules error
	k.Declared, badDeclared = ledger.SlicesOf(l).DeclaredKeys(ctx)
	k.Uses, badUses = KeyUses(l).All(ctx)
	k.Rules, badRules = ledger.ResidencyOf(l).Rules(ctx)
	for id, use := range k.Uses {
		k.Uses[id] = use.At(now)
	}
	return k, cmp.Or(badDeclared, badUses, badRules)
}

// Tables names those that have declared keys or a use.
func (k Keys) Tables() (names []string) {
	for _, declared := range k.Declared {
		names = append(names, strings.ToLower(declared.Table))
	}
	for _, use := range k.Uses {
		names = append(names, use.Table)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Choose gives the keys that braid would choose for a table, among the series that there are. A declaration takes the choice from it.
func (k Keys) Choose(table tabledb.Table, series []ledger.Series) []waves.Choice {
	id := tabledb.TableID(table.Name)
	if len(k.Declared[id].Columns) > 0 {
		return nil
	}
	var copied []string
	for _, s := range series {
		if s.Copy != nil && sqltext.SameName(s.Table, table.Name) {
			copied = append(copied, strings.ToLower(s.Copy.Key().Name))
		}
	}
	var loads []waves.Unit
	for _, load := range table.Loads {
		loads = append(loads, waves.Unit{Since: load.Since, Arrived: load.Committed, Bytes: load.Sum().Bytes})
	}
	return k.Uses[id].Choose(loads, copied, func(column string) int64 {
		if described, why := slicing.CopyOf(table.Columns, column, k.Rules.OfTable(table.Name)); why == "" {
			return valuesOf(table, described.Key())
		}
		return 0
	})
}

// valuesOf is the most distinct values that one site has. It goes by the type if they were not counted, as an Iceberg table's are not.
func valuesOf(table tabledb.Table, key piece.Column) (distinct int64) {
	for _, h := range table.Holdings() {
		if i := slices.IndexFunc(h.Stats, func(s piece.Stats) bool { return sqltext.SameName(s.Column, key.Name) }); i >= 0 {
			distinct = max(distinct, h.Stats[i].Distinct)
		}
	}
	if distinct == 0 && !slices.Contains([]string{"BOOLEAN", "TINYINT", "UTINYINT", "DATE"}, key.Type) {
		return guessedValues
	}
	return distinct
}
