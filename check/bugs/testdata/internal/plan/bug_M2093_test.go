package plan_test

import "testing"

func TestBugM2093(t *testing.T) {
	agreeOn(t, "CREATE TABLE u AS SELECT range AS id, range % 3 AS k, 'a' || range AS s FROM range(6)",
		"SELECT k AS x, list_apply([1], lambda x: x + k), count(*) FROM u GROUP BY GROUPING SETS ((x), (s))")
}
