package pgwire

import (
	"strings"
	"testing"
)

func TestAFractionInAConditionLeavesACastToNumericAlone(t *testing.T) {
	for _, operand := range []string{
		"count(*) FILTER (WHERE rate > 0.25)", "count(*) FILTER (WHERE version = '1.10')", "(count(*) FILTER (WHERE near(rate, 0.25)) / count(*))",
		"sum(CASE WHEN rate * 0.5 > 0.25 THEN 1 ELSE 0 END)", "CASE rate WHEN 0.25 THEN kg END", "sum(if(0.25 <= rate, kg, 0))",
		"count_if(rate BETWEEN 0.1 AND 0.2)", "sum((rate IN (0.1, 0.2))::int)", "count_if(rate IS DISTINCT FROM 0.5)", "count_if(rate < -0.5)",
		"(SELECT count(*) FROM a JOIN b ON a.x <> b.x * 0.5 WHERE rate > 0.25 HAVING avg(kg) > 0.5)", "rank() OVER (ORDER BY kg * 0.5)",
	} {
		sql := "SELECT " + operand + "::numeric FROM t"
		if got, err := withNumericWidths(sql); got != sql || err != nil {
			t.Errorf("%s became %s, %v", sql, got, err)
		}
	}
}

func TestAFractionBesideAConditionIsNotRoundedByACastToNumeric(t *testing.T) {
	wantKeptOrRefused(t, "CASE WHEN kg > 1 THEN 0.2514 END", "CASE WHEN kg > 1 THEN 0 ELSE 0.2514 END", "if(kg > 1, 0.2514, 0)",
		"(CASE WHEN kg > 1 THEN 1 END * 0.2514)", "((kg > 1)::int * 0.2514)", "(SELECT 0.2514 WHERE kg > 1)", "f(x := 0.2514)", "f(x => 0.2514)",
		"(SELECT 1 WHERE false UNION VALUES (0.2514))", "list_transform(l, x -> x * 0.2514)", "([0.2514] <-> l)", "[x FOR x IN ([0.2514])]",
		"(SELECT x FROM a JOIN b ON a.k = b.k CROSS JOIN (VALUES (0.2514)) v(x))")
}

func TestPowersSubscriptsAndJSONAreNotRoundedByACastToNumeric(t *testing.T) {
	wantKeptOrRefused(t, "(2514 / power(10, 4))", "(2514 * 10 ** -4)", "ARRAY[0.2514][1]", `('{"a":0.2514}'::json ->> 'a')`, `('{"a": 0.2514}'::json ->> 'a')`)
}

func wantKeptOrRefused(t *testing.T, operands ...string) {
	t.Helper()
	for _, operand := range operands {
		if got, err := withNumericWidths("SELECT " + operand + "::numeric"); err == nil && !strings.HasSuffix(got, "DECIMAL(19,4)") {
			t.Errorf("%s has three places", got)
		}
	}
}

func TestANumericInsideANestedTypeRoundsNoConstant(t *testing.T) {
	for _, cast := range []string{"{'a': 0.2514}::STRUCT(a numeric)", "CAST(MAP {1: 0.2514} AS MAP(int, numeric))", "'{a: {b: 0.2514}}'::STRUCT(a STRUCT(b numeric))"} {
		if got, err := withNumericWidths("SELECT " + cast); err == nil && !strings.Contains(got, "DECIMAL(19,4)") {
			t.Errorf("%s has three places", got)
		}
	}
	for _, sql := range []string{"SELECT fees::STRUCT(a numeric)", "SELECT {'ra': 0.2514, 'dec': 0.5}::STRUCT(ra double, dec double), f(dec), kg::numeric"} {
		if got, err := withNumericWidths(sql); got != sql || err != nil {
			t.Errorf("%s became %s, %v", sql, got, err)
		}
	}
}
