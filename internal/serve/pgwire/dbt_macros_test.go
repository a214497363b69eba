package pgwire_test

import (
	"encoding/csv"
	"fmt"
	"strings"
	"testing"

	"braid/internal/lab/labtest"
)

// portable has dbt's cross-database macros, and the value that dbt's documents give each. Where those leave it to the database, it is
// Postgres's. The time zone is Tokyo's, 2027-01-03 is a Sunday, and the table words has (b, 2), (a, 10), (NULL, 1) and (b, 3) at two sites.
var portable = [][2]string{
	{`typeof(null::{{ dbt.type_bigint() }})`, "BIGINT"},
	{`typeof(null::{{ dbt.type_boolean() }})`, "BOOLEAN"},
	{`typeof(null::{{ dbt.type_float() }})`, "DOUBLE"},
	{`typeof(null::{{ dbt.type_int() }})`, "INTEGER"},
	{`typeof(null::{{ dbt.type_numeric() }})`, "DECIMAL(28,6)"},
	{`typeof(null::{{ dbt.type_string() }})`, "VARCHAR"},
	{`typeof(null::{{ dbt.type_timestamp() }})`, "TIMESTAMP"},
	{`{{ dbt.current_timestamp() }} = now()`, "true"},
	{`{{ dbt.current_timestamp_backcompat() }} - {{ dbt.current_timestamp_in_utc_backcompat() }}`, "09:00:00"},

	{`(select list(x) from (select unnest([1, 1, 2]) as x {{ dbt.except() }} select 2))`, "[1]"},
	{`(select list(x) from (select unnest([1, 2, 2]) as x {{ dbt.intersect() }} select 2))`, "[2]"},
	{`{{ dbt.array_append(dbt.array_construct([1, 2]), 3) }}`, "[1, 2, 3]"},
	{`{{ dbt.array_concat(dbt.array_construct([1]), dbt.array_construct([2])) }}`, "[1, 2]"},
	{`{{ dbt.array_concat(dbt.array_construct([]), dbt.array_construct([2])) }}`, "[2]"},
	{`typeof({{ dbt.array_construct([], dbt.type_string()) }})`, "VARCHAR[]"},

	{`{{ dbt.concat(["'a'", "'-'", "'b'"]) }}`, "a-b"},
	{`{{ dbt.concat(["'a'", "null"]) }}`, "NULL"},
	{`{{ dbt.hash("1") }}`, "c4ca4238a0b923820dcc509a6f75849b"},
	{`{{ dbt.hash("null") }}`, "NULL"},
	{`{{ dbt.length("'größe'") }}`, "5"},
	{`{{ dbt.position("'ß'", "'größe'") }}`, "4"},
	{`{{ dbt.position("'x'", "'abc'") }}`, "0"},
	{`{{ dbt.replace("'a-b-c'", "'-'", "'_'") }}`, "a_b_c"},
	{`{{ dbt.right("'abc'", 2) }}`, "bc"},
	{`{{ dbt.right("'abc'", 0) }}`, ""},
	{`{{ dbt.right("'abc'", 5) }}`, "abc"},
	{`{{ dbt.split_part("'a|b|c'", "'|'", 2) }}`, "b"},
	{`{{ dbt.split_part("'a||b||c'", "'||'", -1) }}`, "c"},
	{`{{ dbt.split_part("'a|b|c'", "'|'", 4) }}`, ""},
	{`{{ dbt.split_part("null::text", "'|'", 1) }}`, "NULL"},
	{`{{ dbt.string_literal(dbt.escape_single_quotes("they're")) }}`, "they're"},
	{`{{ dbt.equals("1", "1") }} and not {{ dbt.equals("1", "2") }}`, "true"},

	{`(select {{ dbt.any_value("word") }} from words where n = 10)`, "a"},
	{`(select {{ dbt.bool_or("word = 'a'") }} from words)`, "true"},
	{`(select {{ dbt.bool_or("word = 'c'") }} from words)`, "false"},
	{`(select {{ dbt.listagg("word") }} from words where word = 'b')`, "b,b"},
	{`(select {{ dbt.listagg("word", "'; '", "order by n desc") }} from words)`, "a; b; b"},
	{`(select {{ dbt.listagg("n", "','", "order by n") }} from words)`, "1,2,3,10"},
	{`(select {{ dbt.listagg("distinct word", "','", "order by word") }} from words)`, "a,b"},
	{`(select {{ dbt.listagg("word", "'-'", "order by n", 2) }} from words)`, "b-b"},
	{`(select {{ dbt.listagg("distinct n", "','", "order by n desc", 3) }} from words)`, "10,3,2"},
	{`(select {{ dbt.listagg("word", "','", none, 5) }} from words where n = 1)`, "NULL"},

	{`{{ dbt.cast("'1.234567'", dbt.type_numeric()) }}`, "1.234567"},
	{`{{ dbt.cast_bool_to_text("0 = 1") }}`, "false"},
	{`{{ dbt.cast_bool_to_text("null") }}`, "NULL"},
	{`{{ dbt.safe_cast("'12'", dbt.type_int()) }}`, "12"},
	{`{{ dbt.safe_cast("'x'", dbt.type_int()) }}`, "NULL"},
	{`{{ dbt.safe_cast("'2027-02-30'", "date") }}`, "NULL"},

	{`{{ dbt.date(2027, 1, 4) }}`, "2027-01-04"},
	{`{{ dbt.dateadd("day", 1, "'2027-01-04'") }}`, "2027-01-05 00:00:00"},
	{`{{ dbt.dateadd("MONTH", -2, "'2027-01-04 10:30'") }}`, "2026-11-04 10:30:00"},
	{`{{ dbt.dateadd("hour", 1, "'2027-01-04 10:00:00+02'") }}`, "2027-01-04 18:00:00+09"},
	{`{{ dbt.dateadd("hour", 1, "timestamptz '2027-01-04 10:00:00+09'") }}`, "2027-01-04 11:00:00+09"},
	{`{{ dbt.dateadd("month", "2 - 1", "date '2027-01-31'") }}`, "2027-02-28 00:00:00"},
	{`{{ dbt.dateadd("quarter", 1, "date '2027-01-04'") }}`, "2027-04-04 00:00:00"},
	{`{{ dbt.dateadd("week", 2, "date '2027-01-04'") }}`, "2027-01-18 00:00:00"},
	{`{{ dbt.dateadd("second", 3000000000, "'1970-01-01'") }}`, "2065-01-24 05:20:00"},
	{`{{ dbt.dateadd("day", 1, "null") }}`, "NULL"},
	{`{{ dbt.datediff("'2026-12-31'", "'2027-01-01'", "year") }}`, "1"},
	{`{{ dbt.datediff("'2027-03-31'", "'2027-04-01'", "quarter") }}`, "1"},
	{`{{ dbt.datediff("'2027-02-01'", "'2026-12-31'", "month") }}`, "-2"},
	{`{{ dbt.datediff("'2027-01-02'", "'2027-01-03'", "week") }}`, "1"},
	{`{{ dbt.datediff("'2027-01-01'", "'2027-01-05'", "WEEK") }}`, "1"},
	{`{{ dbt.datediff("'2027-01-05'", "'2027-01-01'", "weeks") }}`, "-1"},
	{`{{ dbt.datediff("'2027-01-03'", "'2027-01-09 23:59'", "week") }}`, "0"},
	{`{{ dbt.datediff("date '1969-12-27'", "date '1970-01-04'", "week") }}`, "2"},
	{`{{ dbt.datediff("'2027-01-01 23:59'", "'2027-01-02 00:00'", "day") }}`, "1"},
	{`{{ dbt.datediff("'2027-01-01'", "'2027-01-01 20:00:00+00'", "day") }}`, "1"},
	{`{{ dbt.datediff("'2027-01-01 00:59'", "'2027-01-01 01:00'", "hour") }}`, "1"},
	{`{{ dbt.datediff("'1969-12-31 23:30'", "'1970-01-01 00:30'", "hour") }}`, "1"},
	{`{{ dbt.datediff("'2027-01-01 00:00:59'", "'2027-01-01 00:02:00'", "minute") }}`, "2"},
	{`{{ dbt.datediff("'2027-01-01 00:00:00.9'", "'2027-01-01 00:00:01'", "second") }}`, "1"},
	{`{{ dbt.datediff("'2027-01-01 00:00:00.0009'", "'2027-01-01 00:00:01'", "millisecond") }}`, "1000"},
	{`{{ dbt.datediff("'2027-01-01'", "'2027-01-01 00:00:01'", "microsecond") }}`, "1000000"},
	{`{{ dbt.datediff("null", "'2027-01-01'", "week") }}`, "NULL"},
	{`{{ dbt.date_trunc("year", "'2027-03-09'") }}`, "2027-01-01 00:00:00"},
	{`{{ dbt.date_trunc("week", "timestamp '2027-01-03 10:00'") }}`, "2026-12-28 00:00:00"},
	{`{{ dbt.date_trunc("day", "timestamptz '2027-01-03 20:00:00+00'") }}`, "2027-01-04 00:00:00+09"},
	{`{{ dbt.last_day("date '2028-02-04'", "month") }}`, "2028-02-29"},
	{`{{ dbt.last_day("'2027-02-04'", "quarter") }}`, "2027-03-31"},
	{`{{ dbt.last_day("'2027-03-09'", "year") }}`, "2027-12-31"},
	{`{{ dbt.last_day("null", "month") }}`, "NULL"},

	{`(select list(generated_number::int order by generated_number) from ({{ dbt.generate_series(5) }}))`, "[1, 2, 3, 4, 5]"},
	{`(select list(date_day::date order by date_day) from ({{ dbt.date_spine("day", "'2027-01-01'", "'2027-01-03'") }}))`, "[2027-01-01, 2027-01-02]"},
	{`(select count(*) from ({{ dbt.date_spine("week", "date '2027-01-01'", "date '2027-01-12'") }}))`, "2"},
}

func TestDbtsPortableMacrosMeanWhatDbtSays(t *testing.T) {
	dbt := labtest.Tool(t, "dbt")
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("a", "words", "FROM (VALUES ('b', 2), ('a', 10)) t(word, n)")
	c.Load("b", "words", "FROM (VALUES (NULL, 1), ('b', 3)) t(word, n)")
	models := map[string]string{}
	for i, macro := range portable {
		models[fmt.Sprintf("models/m%d.sql", i)] = fmt.Sprintf(
			`{{ config(materialized='table', pre_hook="set time zone 'Asia/Tokyo'") }} select 0 as k, coalesce((%s)::text, 'NULL') as v`, macro[0])
	}
	if printed, err := dbtRun(t, c, dbt, models).CombinedOutput(); err != nil {
		_, errors, _ := strings.Cut(string(printed), "Finished running")
		t.Errorf("%v: %s", err, errors)
	}
	for i, macro := range portable {
		out, err := c.Braid(c.Context(), "a", "sql", fmt.Sprint("FROM m", i))
		if rows, _ := csv.NewReader(strings.NewReader(out)).ReadAll(); err != nil || len(rows) != 2 || rows[1][1] != macro[1] {
			t.Errorf("m%d, %s: got %q, %v; want %q", i, macro[0], out, err, macro[1])
		}
	}
}
