package plan_test

import "testing"

func TestBugM2091(t *testing.T) {
	agreeOn(t, "CREATE TABLE u AS SELECT range AS id, range % 3 AS k, 'a' || range AS s FROM range(6)",
		"SELECT max(x) OVER () FROM (SELECT count(*) FILTER (WHERE COLUMNS('id|k') IS NULL) FROM u) x")
}

// Shows as: got error braid cannot run this query: the columns came out as
