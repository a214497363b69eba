package tabledb

// This file keeps a site's removal from ending, unnoticed, the wait for files that the site has failed to load.
//
// A removal without force is refused while a load there holds jobs. After one by force, jobs go on with a warning, which `braid forgo` ends at any site.

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/mesh"
)

// owedTablesNamed bounds the commands in one refusal.
const owedTablesNamed = 8

// CheckOwesNothing is part of the write that removes a site, which guards the site's last gain.
func CheckOwesNothing(t *Txn, site piece.Site) error {
	all, err := t.PeekHistories(kv.PassOverNone)
	var owing []string
	for _, h := range all {
		if len(h.Latest().Failures(site)) > 0 {
			owing = append(owing, h.Name)
		}
	}
	if err != nil {
		return err
	}
	return RefuseOwing(site, owing)
}

// RefuseOwing is the refusal to remove a site that may owe files to some tables, or nil if there are none.
func RefuseOwing(site piece.Site, tables []string) error {
	if len(tables) == 0 {
		return nil
	}
	var commands []string
	for _, table := range tables {
		commands = append(commands, "`"+ForgoCommand(table, "")+"`")
	}
	slices.Sort(commands)
	return fmt.Errorf("%w: jobs wait for loads that have failed or not ended at site %s, and would go on without those files: load them at another site, and then run %s at %[2]s; "+
		"or, if it has been switched off, use --force", core.ErrInvalid, site, strings.Join(commands[:min(len(commands), owedTablesNamed)], " and "))
}

// MarkDeclared keeps a site's failed loads open when its removal takes it out of the table's declaration.
func MarkDeclared(failedLoads []FailedLoad, site piece.Site) []FailedLoad {
	marked := slices.Clone(failedLoads)
	for i, s := range marked {
		marked[i].WasDeclared = s.WasDeclared || s.Site == site
	}
	return marked
}

// withoutRemovedSites leaves out the failed loads of sites that have been removed, as far as a waiver selects them, and reports whether there were any.
func (w Waiver) withoutRemovedSites(t *Txn, failedLoads []FailedLoad) (left []FailedLoad, found bool, err error) {
	for _, s := range failedLoads {
		standing, err := t.StandingOf(s.Site)
		if err != nil {
			return nil, false, err
		}
		if standing == mesh.Removed && !s.Dropped {
			rest := Except(s.Partitions, func(name string) bool { return w.covers("", name) })
			s.Partitions, found = rest, found || len(rest) < len(s.Partitions)
		}
		if len(s.Partitions) > 0 {
			left = append(left, s)
		}
	}
	return left, found, nil
}
