package plan_test

import "testing"

func TestBugM932(t *testing.T) {
	agreeOn(t, "CREATE TABLE u AS SELECT range AS id, range % 3 AS k FROM range(6)",
		"SELECT * FROM ((SELECT unnest(list_value(1, 2)), id FROM u) UNION (SELECT k, id FROM u) ORDER BY unnest(list_value(1, 2)), 2) ORDER BY COLUMNS(*) DESC")
}
