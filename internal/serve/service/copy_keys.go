package service

import (
	"context"
	"errors"
	"slices"

	"braid/api"
	"braid/internal/base/sqltext"
	"braid/internal/decide/slicing"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/serve/auth"
	"braid/internal/storage/keep"
)

// mostCopyKeys is for one table. Each sends all its rows to two sites.
const mostCopyKeys, longestCopyKey = 4, 1024

// copyKeys adds the handler that declares a table's copies.
type copyKeys struct{ s *Service }

// CopyBy sets or ends the keys by which a table is copied. Package slicer does the rest.
func (c copyKeys) CopyBy(ctx context.Context, req *api.CopyByRequest) (_ *api.Done, err error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	defer func() { auth.Audit(ctx, "set the keys of a table's copies", err, "table", req.Table, "keys", req.Keys) }()
	if len(req.Keys) > 0 {
		if err := c.check(ctx, req.Table, req.Keys); err != nil {
			return nil, err
		}
	}
	return new(api.Done), ledger.SlicesOf(c.s.Ledger).DeclareKeys(ctx, req.Table, req.Keys)
}

// check can judge the columns only once the table has some.
func (c copyKeys) check(ctx context.Context, name string, keys []string) error {
	if len(keys) > mostCopyKeys {
		return invalid("a table can be copied by at most %d keys", mostCopyKeys)
	}
	for i, key := range keys {
		if key == "" || len(key) > longestCopyKey || slices.ContainsFunc(keys[:i], func(other string) bool { return sqltext.SameName(key, other) }) {
			return invalid("a key is empty, is named twice, or has over %d bytes", longestCopyKey)
		}
	}
	if err := c.s.checkTableName(ctx, name); err != nil {
		return err
	}
	policy, badPolicy := keep.ReadPolicy(ctx, c.s.Ledger)
	rules, badRules := ledger.ResidencyOf(c.s.Ledger).Rules(ctx)
	table, err := c.s.Ledger.Table(ctx, name)
	if errors.Is(err, core.ErrNotFound) {
		err = nil
	}
	if err := errors.Join(badPolicy, badRules, err); err != nil {
		return err
	} else if policy.SlicesOff() {
		return invalid("a copy is made of slices, and those are off; first run `braid policy --slices on`")
	}
	for _, key := range keys {
		if _, why := slicing.CopyOf(table.Columns, key, rules.OfTable(name)); why != "" && len(table.Columns) > 0 {
			return invalid("table %s cannot be copied by %s: %s", name, key, why)
		}
	}
	return nil
}
