package plan_test

import "testing"

func TestBugM2092(t *testing.T) {
	agreeOn(t, "CREATE TABLE u AS SELECT range AS id, range % 3 AS k, 'a' || range AS s FROM range(6)",
		"WITH w AS (WITH unused AS (FROM w) SELECT k FROM u) SELECT (SELECT list(k ORDER BY k) FROM w), (SELECT min(k) FROM w)")
}

// Shows as: got error Catalog Error: Table with name w does not exist
