package service

import (
	"slices"
	"testing"

	"braid/api"
	"braid/internal/ledger/core"
)

// A statement is turned back for as long as others keep changing what it follows, so it must follow no more than it could undo.
func TestAStatementFollowsOnlyWhatItCouldUndo(t *testing.T) {
	for _, c := range []struct {
		late, other string
		follows     bool
	}{
		{"CREATE SCHEMA IF NOT EXISTS mart", "CREATE OR REPLACE VIEW mart.v AS SELECT 1", false},
		{"DROP SCHEMA mart CASCADE", "CREATE OR REPLACE VIEW staging.v AS SELECT 1", false},
		{"CREATE VIEW mart.w AS SELECT 1", "CREATE VIEW mart.v AS SELECT 1", false},
		{"DROP SCHEMA mart CASCADE", "CREATE VIEW Mart.v AS SELECT 1", true},
		{"CREATE SCHEMA mart", "DROP SCHEMA mart", true},
		{"CREATE VIEW mart.v AS SELECT 1", "DROP SCHEMA mart CASCADE", true},
		{"INSERT INTO t VALUES (1)", "INSERT INTO T SELECT 2", false}, // M5700
		{"INSERT INTO t VALUES (1)", "TRUNCATE t", true},
		{"INSERT INTO t VALUES (1)", "INSERT OVERWRITE t SELECT 2", true},
		{"INSERT OVERWRITE t SELECT 2", "INSERT INTO t VALUES (1)", true},
		{"DELETE FROM t", "INSERT INTO t VALUES (1)", true},
		{"DROP TABLE t", "INSERT INTO t VALUES (1)", true},
		{"DROP TABLE new", "ALTER TABLE old RENAME TO new", true},
	} {
		late, other := submissionOf(core.Call{}, &api.SubmitRequest{Sql: c.late}), submissionOf(core.Call{}, &api.SubmitRequest{Sql: c.other})
		if follows := slices.ContainsFunc(late.Follows, func(subject string) bool { return slices.Contains(other.Changes, subject) }); follows != c.follows {
			t.Errorf("%s is turned back by %s: %v, want %v", c.late, c.other, follows, c.follows)
		}
	}
}
