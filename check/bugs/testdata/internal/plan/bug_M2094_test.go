package plan_test

import "testing"

func TestBugM2094(t *testing.T) {
	agreeOn(t, "CREATE TABLE u AS SELECT range AS id, range % 3 AS k, 'a' || range AS s FROM range(6)",
		"SELECT k FROM u SEMI JOIN (SELECT id AS n FROM u WHERE k = ANY (SELECT id FROM u WHERE id < 0)) ON n = s")
}

// Shows as: got error Conversion Error: Could not convert string 'a0'
