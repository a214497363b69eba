package tabledb

import (
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger/core"
)

// A site's rows are what its own nodes say they are. The node that commits a load
// or a listing signs it, and nobody is given the files of one that is not signed
// by its site. A check at the ledger's door would not hold against a voter.

// statement has the load's key, so that a copy cannot count twice or in another table.
func (l Load) statement() pki.Statement {
	return pki.State("load", l.key, string(l.Site), l.Splits.Index.Hash.String(), l.Sources.Hash.String())
}

// PutCommitted writes a load that this node vouches for.
func (t *Txn) PutCommitted(table string, load Load) Load {
	load.key = loadKey(table, load.ID)
	if load.Committed.IsZero() {
		load.Committed = t.Ledger.Latest()
	}
	load.Signature = t.Ledger.Self.Sign(load.statement())
	t.Put(load.key, load)
	return load
}

func (l *Ledger) CheckLoad(load Load) error {
	if !l.signed(load.statement(), load.Site, load.Signature) {
		return fmt.Errorf("%w: no node of %s signed %s; see docs/security.md, then `braid drop --table TABLE --load %[3]s`", core.ErrForged, load.Site, load.ID)
	}
	return nil
}

func (a Attachment) statement(table string) pki.Statement {
	words := []string{table, string(a.Site), a.Location}
	for _, column := range slices.Sorted(maps.Keys(a.Types)) {
		words = append(words, column, a.Types[column])
	}
	if flags := a.Text.String(); flags != "" { // one word, so it cannot be taken for a column and its type
		words = append(words, flags)
	}
	if a.WriterZone != "" {
		words = append(words, "--writer-zone "+a.WriterZone)
	}
	if a.Format != "" { // it has no types and no flags
		return pki.State("attached table", append(words, a.Format, fmt.Sprint(a.TrustNewest))...)
	}
	if a.TrustTimes {
		return pki.State("attachment by times", words...)
	}
	return pki.State("attachment", words...)
}

// CheckAttachment must pass before a site lists the files that a table's record names.
func (l *Ledger) CheckAttachment(table string, a Attachment) error {
	if !l.signed(a.statement(TableID(table)), a.Site, a.Signature) {
		return fmt.Errorf("%w: no node of %s attached %s to table %s; see docs/security.md, and detach it", core.ErrForged, a.Site, a.Location, table)
	}
	return nil
}

// signed remembers what has passed, since every job asks about every load.
func (l *Ledger) signed(s pki.Statement, site piece.Site, by pki.Signature) bool {
	if l.Proven.Contains(s) {
		return true
	}
	if !l.Self.Signed(s, site, by) {
		return false
	}
	l.Proven.Add(s, struct{}{})
	return true
}
