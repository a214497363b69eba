package plan_test

import "testing"

func TestBugM2095(t *testing.T) {
	agreeOn(t, "CREATE TABLE u AS SELECT range AS id, range % 3 AS k, 'a' || range AS s FROM range(6)",
		"SELECT id FROM u JOIN (SELECT k::INT AS n FROM u WHERE '9' IN ('10')) ON n = (s IN (id, NULL))::INT")
}

// Shows as: got error Conversion Error: Could not convert string 'a0'
