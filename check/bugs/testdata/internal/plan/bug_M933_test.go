package plan_test

import "testing"

func TestBugM933(t *testing.T) {
	agreeOn(t, "CREATE TABLE u AS SELECT range AS id, range % 3 AS k FROM range(6)",
		"SELECT a.id, b.id FROM u a LEFT JOIN (FROM u WHERE id < 0) b ON ((a.k IN (a.id, NULL)) || '.2') = b.k")
}

// Shows as: got error Conversion Error: Could not convert string 'true
