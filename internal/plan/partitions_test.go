package plan_test

import (
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/plan"
)

func TestAPartitionsInstantIsInUTCWhateverTheJobsZone(t *testing.T) {
	columns := []piece.Column{{Name: "ts", Type: "TIMESTAMP WITH TIME ZONE"}}
	const sql = "SELECT count(*) FROM t WHERE ts = TIMESTAMPTZ '2027-01-04 05:00:00+00'"
	made, err := plan.Make(t.Context(), pool, plan.Query{SQL: sql, Now: now, TimeZone: "America/New_York", Tables: []plan.Table{{Name: "t", Columns: columns}}})
	check(t, err)
	splits := []piece.Split{plan.PartitionAsSplit("ts=2027-01-04 00:00:00", columns), plan.PartitionAsSplit("ts=2027-01-04 05:00:00", columns)}
	kept, err := plan.Prune(t.Context(), pool, made.Stages[0].Sides[0].Scan, splits)
	if check(t, err); len(kept) != 1 || kept[0].Partition != splits[1].Partition {
		t.Errorf("the filter passes %v, want only the second", kept)
	}
}

// A namingCase has queries or filters that must name some partitions, beside one that is begun.
type namingCase struct {
	begun, named string
	queries      []string
}

func TestAFilterNamesAPartitionToSealWhereverItStandsAndHoweverItIsWritten(t *testing.T) {
	tier.Slow(t)
	const running = "FROM (SELECT *, sum(x) OVER (ORDER BY batch) FROM n) WHERE "
	wantNamed(t, []namingCase{
		{"batch=1", "batch=2", []string{
			running + "batch = 2", "FROM (SELECT DISTINCT ON (city) * FROM n ORDER BY city, batch DESC) WHERE batch = 2",
			"FROM (SELECT batch, count(*) FROM n GROUP BY ROLLUP (batch)) WHERE batch = 2", "FROM n FULL JOIN dim USING (batch) WHERE batch = 2",
			"FROM n JOIN dim USING (batch) WHERE dim.batch = 2", "FROM n QUALIFY row_number() OVER () = 1 AND batch = 2",
			"FROM n JOIN (VALUES (2), (3)) v(b) ON batch = b WHERE b < 3", "WITH p AS (SELECT 1 AS last) FROM n, p WHERE batch = last + 1",
			"batch IN [1, 2]", "batch = ANY([1, 2])", "batch IN (VALUES (1), (2))", "batch::INT = 2", "(batch, x) = (2, 7)", "batch IN (SELECT 2)", "batch = (SELECT 1 + 1)",
			"batch IS NOT DISTINCT FROM 2", "batch BETWEEN 2 AND 2", "batch IN (2, x)", "batch = 2 OR batch > 9", "batch = 2 OR x = 7", "NOT (batch <> 2)",
			"list_contains(string_split('1,2', ','), batch::VARCHAR)", "batch IN (2, 3) AND batch <> 3", "batch = 2 AND batch <> coalesce(x, 'one'::INT)",
		}},
		{"batch=1", "", []string{
			"batch >= 2", "batch <= 5", "batch <> 2", "batch NOT IN (2, 3)", "batch BETWEEN 0 AND 999999", "batch % 7 = 2", "batch > 0 AND x = 2", "batch = x + 2", "batch = 2.5",
			"batch = (SELECT max(batch) + 2 FROM dim)", "FROM n LEFT JOIN dim ON n.batch = 2", running + "batch = 1", running + "x = 2",
		}},
		{"city=rome", "city=a%2Fb", []string{"city = 'a/b'", running + "city IN ('rome', 'a/b')"}},
		{"city=a%2Fb", "", []string{"city = 'a/b'"}},
		{"city=1", "city=2", []string{"city::INT = 2"}},
		{"city=Rome", "", []string{
			"city LIKE 'R%'", "city LIKE '%e'", "city LIKE 'R_me'", "lower(city) = 'rome'", "substr(city, 1, 2) = 'Ro'", "city BETWEEN 'A' AND 'S'", "length(city) = 4", "city <> ''",
		}},
		{"city=Rome", "", []string{
			"contains('Rome,Oslo', city)", "'Rome,Oslo' LIKE '%' || city || '%'", "contains('Bern,Oslo', city)", "starts_with('Oslo East', city)", "replace(city, 'R', 'H') = 'Home'",
			"CASE WHEN city = 'Paris' THEN x > 0 ELSE true END", "'all' = 'all' OR city = 'Paris'", "NULL IS NULL OR city = 'Paris'",
		}},
		{"city=Rome", "city=Paris", []string{
			"CASE WHEN city = 'Paris' THEN true WHEN x > 0 THEN true END", "'some' = 'all' OR city = 'Paris'", "city = 'Paris' OR x = 7 OR NULL", "city = 'Paris' OR contains('Rome,Oslo', city)",
		}},
		{"city=01", "city=2", []string{"city::INT IN (1, 2)"}},
		{"city=none", "city=2", []string{"city::INT = 2"}},
		{"batch=01", "batch=2", []string{"batch IN (1, 2)", "batch + 1 = 3", running + "batch + 1 = 3", "batch - 1 IN (0, 1)", "batch * 3 = 6",
			"7 - batch = 5", "(batch + 3) * 4 IN (SELECT 20)", "WITH p AS (SELECT 5 AS step) FROM n, p WHERE batch + step = 7"}},
		{"batch=1", "batch=2", []string{"-batch = -2", "batch + 0.5 = 2.5", "batch + batch = 4", "batch * 0.1 = 0.2", "-(batch + 1) * 1.5 IN (-3, -4.5)", running + "-batch = -2",
			"WITH p AS (SELECT 0.5 AS step) FROM n, p WHERE batch + step = 2.5"}},
		{"batch=1", "", []string{"-batch <= -2", "batch + 0.5 > 2.5", "batch + 0.5 = 2.7", "batch - batch = 0", "batch + batch = 5", "-batch % 7 = -2"}},
		{"batch=1", "", []string{"batch + 1 >= 3", "batch * 0 = 0", "(batch + 1) % 7 = 3", "batch * 2 = 5", "batch + x = 3"}},
		{"day=2027-01-01", "day=2027-01-02", []string{"day + 3 = '2027-01-05'", "day + INTERVAL 2 DAY = current_date"}},
		{"day=2027-01-01", "day=2027-01-02,day=2027-01-03", []string{running + "day BETWEEN '2027-01-01' AND current_date - 1", "day > '1970-01-01' AND day > '2027-01-01' AND day < '2027-01-04'"}},
		{"day=2027-01-01", "", []string{running + "day >= '2027-01-04'", "day >= '2027-01-04' AND dayofweek(day) = 1", "date_trunc('month', day) = '2027-02-01'"}},
		{"dt=2027-01-01", "dt=2027-01-02,dt=2027-01-03", []string{"dt BETWEEN '2027-01-01' AND '2027-01-03'"}},
		{"ts=2027-01-04 04:00:00", "ts=2027-01-04 05:00:00", []string{"ts = '2027-01-04 05:00'"}},
		{"ts=2027-01-04 04:00:00", "", []string{"ts::DATE = '2027-01-04'", "ts >= '2027-01-04' AND ts < '2027-01-05'"}},
		{"tz=2027-01-04 04:00:00", "tz=2027-01-04 05:00:00+00", []string{"tz = '2027-01-04 05:00'"}},
		{"tz=2027-01-04 04:00:00", "", []string{"tz::DATE = '2027-01-04'", "tz >= '2027-01-04'"}},
		{"flag=false", "flag=true", []string{"flag = true"}},
	})
}

func TestAFilterNamesAPartitionThatNoDoubleHoldsOrThatItDivides(t *testing.T) {
	wantNamed(t, []namingCase{
		{"batch=1", "batch=20270104000000001", []string{"-batch = -20270104000000001", "batch + 0.5 = 20270104000000001.5", "batch + batch = 40540208000000002",
			"batch * 0.1 = 2027010400000000.1", "-batch IN (SELECT -20270104000000001)", "-batch = '-20270104000000001'"}},
		{"batch=1", "batch=2", []string{"-batch + 20270104000000003 = 20270104000000001", "batch / 4 = 0.5", "batch / 3 = 2 / 3"}},
		{"batch=1", "", []string{"-batch <= -20270104000000001", "batch / 4 >= 0.5", "batch // 4 = 1", "batch / 0 = 1"}},
	})
}

func wantNamed(t *testing.T, cases []namingCase) {
	tables := []plan.Table{
		{Name: "n", Columns: []piece.Column{{Name: "batch", Type: "BIGINT"}, {Name: "x", Type: "BIGINT"}, {Name: "city", Type: "VARCHAR"}, {Name: "day", Type: "DATE"},
			{Name: "dt", Type: "VARCHAR"}, {Name: "ts", Type: "TIMESTAMP"}, {Name: "tz", Type: "TIMESTAMP WITH TIME ZONE"}, {Name: "flag", Type: "BOOLEAN"}}},
		{Name: "dim", Columns: []piece.Column{{Name: "batch", Type: "BIGINT"}}},
	}
	for _, c := range cases {
		for _, sql := range c.queries {
			if !strings.HasPrefix(sql, "FROM") && !strings.HasPrefix(sql, "WITH") {
				sql = "FROM n WHERE " + sql
			}
			column, _, _ := strings.Cut(c.begun, "=")
			asked := plan.PartitionQuestion{Table: "n", Partitions: []string{c.begun}, Naming: []string{column}}
			answers, err := plan.Partitions(t.Context(), pool, plan.Query{SQL: sql, Now: now, Tables: tables}, []plan.PartitionQuestion{asked})
			check(t, err)
			named := slices.DeleteFunc(slices.Concat(answers[0]...), func(partition string) bool { return partition == c.begun })
			if got := strings.Join(slices.Compact(slices.Sorted(slices.Values(named))), ","); got != c.named {
				t.Errorf("%s names %.200q, want %q", sql, got, c.named)
			}
		}
	}
}

func TestABegunPartitionIsNotNamedAgainInAnotherSpelling(t *testing.T) {
	for _, c := range []struct{ typ, begun, filter, want string }{
		{"TIMESTAMP", "v=2027-01-04T05:00:00", "v = '2027-01-04T05:00:00'", "v=2027-01-04T05:00:00"},
		{"TIMESTAMP", "v=2027-01-04T05%3A00%3A00.000", "v = '2027-01-04 05:00'", "v=2027-01-04T05%3A00%3A00.000"},
		{"TIMESTAMP", "v=2027-01-04T05:00:00", "v IN ('2027-01-04 05:00', '2027-01-04 06:00')", "v=2027-01-04 06:00:00,v=2027-01-04T05:00:00"},
		{"TIMESTAMP", "v=2027-01-04T05:00:00/city=a", "v = '2027-01-04 05:00' AND city IN ('a', 'b')", "v=2027-01-04 05:00:00/city=b,v=2027-01-04T05:00:00/city=a"},
		{"TIMESTAMP WITH TIME ZONE", "v=2027-01-04T05:00:00Z", "v = '2027-01-04 06:00+01'", "v=2027-01-04T05:00:00Z"},
		{"TIMESTAMP WITH TIME ZONE", "v=2027-01-04 05:00:00", "v = '2027-01-04 05:00+00'", "v=2027-01-04 05:00:00"},
		{"BOOLEAN", "v=True", "v = true", "v=True"},
		{"VARCHAR", "v=2027-01-04T05:00:00", "v = '2027-01-04 05:00:00'", "v=2027-01-04 05:00:00"},
	} {
		tables := []plan.Table{{Name: "n", Columns: []piece.Column{{Name: "v", Type: c.typ}, {Name: "city", Type: "VARCHAR"}}}}
		asked := plan.PartitionQuestion{Table: "n", Partitions: []string{c.begun}, Naming: []string{"v", "city"}[:1+strings.Count(c.begun, "/")]}
		answers, err := plan.Partitions(t.Context(), pool, plan.Query{SQL: "FROM n WHERE " + c.filter, Now: now, Tables: tables}, []plan.PartitionQuestion{asked})
		check(t, err)
		if got := strings.Join(slices.Compact(slices.Sorted(slices.Values(slices.Concat(answers[0]...)))), ","); got != c.want {
			t.Errorf("with %s begun as a %s, %s needs the seals of %q, want %q", c.begun, c.typ, c.filter, got, c.want)
		}
	}
}

// A load that failed may have such a value, since its repeat can widen the column.
func TestAValueThatItsColumnWouldRoundRulesNoPartitionOut(t *testing.T) {
	tables := []plan.Table{{Name: "t", Columns: []piece.Column{{Name: "n", Type: "BIGINT"}, {Name: "d", Type: "DECIMAL(4,1)"}, {Name: "day", Type: "DATE"}}}}
	for filter, partitions := range map[string][]string{
		"n < 2": {"n=1.5", "n=2.0"}, "d < 0.3": {"d=0.25", "d=0.30"}, "hour(day::TIMESTAMP) = 5": {"day=2020-01-05 05%3A00%3A00", "day=2020-01-05 00%3A00%3A00"},
	} {
		answers, err := plan.Partitions(t.Context(), pool, plan.Query{SQL: "FROM t WHERE " + filter, Now: now, Tables: tables}, []plan.PartitionQuestion{{Table: "t", Partitions: partitions}})
		if check(t, err); !slices.Equal(slices.Concat(answers[0]...), partitions[:1]) {
			t.Errorf("%s passes %v, want only %s", filter, answers[0], partitions[0])
		}
	}
}
