package plan_test

import "testing"

func TestAnAggregateThatPicksARowKeepsTheSignOfAZero(t *testing.T) {
	agreeOn(t, "CREATE TABLE t AS SELECT range AS id, range % 5 AS k, ['-0.0', '0.0', '-1.5', 'nan', NULL][k + 1]::DOUBLE AS x FROM range(20)",
		"SELECT k, first(x)::VARCHAR, last(x::FLOAT)::VARCHAR, first(x ORDER BY id)::VARCHAR, arg_max(x, id)::VARCHAR FROM t GROUP BY k")
}
