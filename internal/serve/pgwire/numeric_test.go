package pgwire

import (
	"cmp"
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

func TestACastToNumericSeesAllOfItsOperand(t *testing.T) {
	wantKeptOrRefused(t, "({'a': 0.2514}).a", "{'a': 0.2514}['a']", "({'a': {'b': [0.2514]}}).a.b[1]", "({'from': [0.2514]}).from[1]", "MAP {1: 0.2514}[1]", "(0.2514).abs()",
		"({'a': 2514 / 10000}).a", "({a: 2514 / 10000})['a']", "(SELECT 2514 / 10000 WHERE true)", "(2514 * power(10, -4))", "CASE WHEN true THEN [0.2514] END[1]", "'0.2514' COLLATE c",
		"sum(k * 0.2514) OVER ()", "sum(k * 0.2514) OVER w", "sum(k * 0.2514) FILTER (WHERE k > 0)", "sum(k * 0.2514) FILTER (k > 0) OVER (ORDER BY k)")
}

func TestWhatOnlyLooksLikeAConditionIsNotRoundedByACastToNumeric(t *testing.T) {
	wantKeptOrRefused(t, "percentile_cont(0.5) WITHIN GROUP (ORDER BY k * 0.2514)", "(mode() WITHIN GROUP (ORDER BY k * 0.2514))", "percentile_cont(1 ORDER BY k * 0.2514)",
		"(k IS NOT NULL::int * 0.2514)", "(k IN (1)::numeric * 0.2514)", "(k = ANY(l)::numeric * 0.2514)", "(SELECT 1 WHERE false UNION BY NAME (SELECT 0.2514))",
		"(count(*) FILTER (WHERE true)::numeric * 0.2514)", "first(k * 0.2514 ORDER BY k > 1)", "(SELECT 0.2514 AS like)", "((s).where * 0.2514)", "filter([0.2514], x -> true)[1]")
}

func TestTheCastsToNumericThatReportsCommonlyHaveAreLeftAlone(t *testing.T) {
	for _, items := range []string{
		"percentile_cont(0.95) WITHIN GROUP (ORDER BY kg)::numeric", "CAST(percentile_disc(0.5) WITHIN GROUP (ORDER BY kg DESC) AS numeric)",
		"avg(kg)::numeric", "0.5 * sum(kg) OVER (PARTITION BY a, b * 0.5 ORDER BY c RANGE 0.5 PRECEDING)::numeric", "0.5, t.kg::numeric * 2.5", "(count(*) / 2)::numeric",
		"CASE WHEN a > 0.5 THEN b::numeric ELSE 0.5 END", "a > 0.5 AND b::numeric > 0.5 OR NOT c::numeric BETWEEN 0.5 AND d::numeric", "((s).a / 100)::numeric",
		"(j ->> 'a')::numeric", "extract(epoch FROM b - a)::numeric", "sum((rate > '0.25'::double)::int)::numeric", "count(*) FILTER (WHERE a IS NULL AND b::float > 0.5)::numeric",
		"sum(CASE WHEN a IN (1) AND b::float > 0.5 THEN 1 END)::numeric", "0.5 AS a FROM t WHERE b::numeric > 0.5 GROUP BY c::numeric HAVING d::numeric > 0.5 ORDER BY e::numeric",
	} {
		if got, err := withNumericWidths("SELECT " + items); got != "SELECT "+items || err != nil {
			t.Errorf("%s became %s, %v", items, got, err)
		}
	}
}

func TestACastWhoseTypeNobodySeesKeepsMorePlaces(t *testing.T) {
	for items, want := range map[string]string{
		"round(percentile_cont(0.95) WITHIN GROUP (ORDER BY kg)::numeric, 2)": "round(percentile_cont(0.95) WITHIN GROUP (ORDER BY kg)::VARCHAR::DECIMAL(24,9), 2)",

		"round(avg(kg)::numeric, 2)": "round(avg(kg)::VARCHAR::DECIMAL(24,9), 2)", "round(CAST(kg AS numeric))": "round(CAST(kg AS VARCHAR)::DECIMAL(22,7))",
		"0.5, t.kg::numeric / 2.5": "0.5, t.kg::VARCHAR::DOUBLE / 2.5", "a / CAST(nullif(b, 0) AS numeric)": "a / CAST(nullif(b, 0) AS VARCHAR)::DOUBLE",
		"a // b::numeric": "", "a / b::numeric::int": "", "a / numeric": "", "a * b::numeric / c": "", "a % -b::numeric / c": "", "a / TRY_CAST(b AS numeric)": "",
	} {
		if got, err := withNumericWidths("SELECT " + items); got != "SELECT "+cmp.Or(want, items) || err != nil {
			t.Errorf("%s became %s, %v", items, got, err)
		}
	}
}

func TestAStatementsCastsToFloatHaveOneWidth(t *testing.T) {
	for items, want := range map[string]string{
		"CAST(a AS FLOAT) / CAST(b AS FLOAT)":                       "CAST(a AS DOUBLE) / CAST(b AS DOUBLE)",
		"CAST(j ->> 'a' AS FLOAT) = ANY($1::float[]) OR a::Float":   "CAST(j ->> 'a' AS DOUBLE) = ANY($1::DOUBLE[]) OR a::DOUBLE",
		"TRY_CAST(a AS FLOAT), 0.1234::numeric / CAST(b AS FLOAT)":  "TRY_CAST(a AS DOUBLE), 0.1234::VARCHAR::DOUBLE / CAST(b AS DOUBLE)",
		"a::float(24), a::real AS float, float / CAST(b AS FLOAT)":  "a::float(24), a::real AS float, float / CAST(b AS DOUBLE)",
		"x = 0.1::Float, CAST(a AS FLOAT) / b, a::float / b::float": "",
		"FLOAT '0.1' / CAST(b AS FLOAT)":                            "DOUBLE '0.1' / CAST(b AS DOUBLE)",
	} {
		if got, err := withNumericWidths("SELECT " + items); got != "SELECT "+cmp.Or(want, items) || err != nil {
			t.Errorf("%s became %s, %v", items, got, err)
		}
	}
}

func TestOnlyAStringWithoutATypeNeedsItsColumnsToBeKnown(t *testing.T) {
	for item, want := range map[string]bool{
		"('0.251'::DECIMAL(4,3))": false, "CAST('0.251' AS numeric(20, 10))": false, "('1.2')::text": false, "CAST(('1.2') AS VARCHAR)": false, "'0.251'::double": false,
		"'0.251'": true, "'0.251'::numeric(10, 2)": true, "'0.251' AS text": true, "coalesce(price, '0.251')::text": true, "f('0.251')::text": true, "'1.2'::text, '0.251'": true,
	} {
		if got := mayLoseDigits(withoutTypedStrings("SELECT "+item, true)); got != want {
			t.Errorf("%s counts as untyped: %t", item, got)
		}
	}
}
