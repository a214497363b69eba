"""Spark's functions, each with SQL that gives the same values in braid. One that is not here is refused."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from sqlglot import exp


class Untranslatable(ValueError):
    """The text names what cannot be translated so that it gives Spark's rows."""

    def __str__(self) -> str:
        return f"cannot translate {self.args[0]}"


class Form(NamedTuple):
    """One way to call a function.

    takes has a word for each argument: its kinds with | between them, or _ for any. A last one that ends in + may repeat.
    gives is a kind, or a place: 0 is the type of the first argument, 0: the widest of all, and element what the first has inside.
    In sql, {0} is the first argument and {*} all of them. {0:date} converts it as writing.py says, and @ is an aggregate's FILTER and OVER.
    """

    takes: str
    gives: str
    sql: str


N = "int|float|decimal"
DAY = "date|timestamp|text"
SCALAR = f"{N}|{DAY}|bool"
INSTANT = "CAST({0:timestamp} AS TIMESTAMPTZ)"
FORMS: dict[str, list[Form]] = {}


def define(names: str, takes: str, gives: str, sql: str = "{name}({*})") -> None:
    for name in names.split():
        FORMS.setdefault(name, []).append(Form(takes, gives, sql.replace("{name}", name)))


# Aggregates and windows
define("count", "_", "int", "count({0})@")
define("count", "_ _+", "int", "count({*:row})@")
define("count_if", "bool", "int", "count({0:true})@")
define("sum", "int", "int", "CAST(sum({0})@ AS BIGINT)")
define("sum", "float|decimal", "0", "sum({0})@")
define("avg mean", N, "float", "avg({0})@")
define("min max", SCALAR, "0", "{name}({0})@")
define("min_by", "_ _", "0", "arg_min_null({*})@")
define("max_by", "_ _", "0", "arg_max_null({*})@")
define("first first_value", "_", "0", "{:first}({0:nulls})@")
define("last last_value", "_", "0", "{:last}({0:nulls})@")
define("first first_value", "_ bool", "0", "{:first}({0:nulls})@")
define("last last_value", "_ bool", "0", "{:last}({0:nulls})@")
define("any_value", "_", "0", "{:first}({0:nulls})@")
define("bool_and every", "bool", "bool", "bool_and({0})@")
define("bool_or some", "bool", "bool", "bool_or({0})@")
define("stddev stddev_samp stddev_pop variance var_samp var_pop", N, "float", "{name}({0})@")
define("covar_pop covar_samp corr", f"{N} {N}", "float", "{name}({*})@")
define("median", N, "float", "median({0:float})@")
define("percentile", f"{N} {N}", "float", "quantile_cont({0:float}, {1})@")
define("percentile", f"{N} array", "float[]", "quantile_cont({0:float}, {1})@")
for accuracy in "", " int":  # the exact value is within every accuracy
    define("percentile_approx approx_percentile", f"{N} {N}{accuracy}", "0", "quantile_disc({0}, {1})@")
    define("percentile_approx approx_percentile", f"{N} array{accuracy}", "0[]", "quantile_disc({0}, {1})@")
define("collect_list array_agg", "_", "0[]", "coalesce(list_filter(list({0})@, lambda braid_v: braid_v IS NOT NULL), [])")
define("collect_set", "_", "0[]", "coalesce(list_filter(list(DISTINCT {0})@, lambda braid_v: braid_v IS NOT NULL), [])")
define("grouping", "_", "int")
define("grouping_id", "_+", "int", "grouping({*})")
define("row_number rank dense_rank", "", "int", "{name}()@")
define("percent_rank cume_dist", "", "float", "{name}()@")
define("ntile", "int", "int", "ntile({0})@")
define("lag lead", "_", "0", "{name}({0:nulls})@")
define("lag lead nth_value", "_ int", "0", "{name}({0}, {1:nulls})@")
define("lag lead", "_ int _", "0", "{name}({0}, {1}, {2:nulls})@")

# Conditions
define("coalesce nvl ifnull", "_+", "0:", "coalesce({*:alike})")
define("greatest least", "_+", "0:", "{name}({*:alike})")
define("if", "bool _ _", "1:", "CASE WHEN {0} THEN {1:alike} ELSE {2:alike} END")
define("nvl2", "_ _ _", "1:", "CASE WHEN {0} IS NOT NULL THEN {1:alike} ELSE {2:alike} END")
define("nullif", "_ _", "0")
define("isnull", "_", "bool", "({0} IS NULL)")
define("isnotnull", "_", "bool", "({0} IS NOT NULL)")
define("isnan", N, "bool", "coalesce(isnan({0:float}), false)")

# Numbers. Spark rounds a double as it is printed, so 1.005 becomes 1.01.
define("abs", N, "0")
define("round", "float", "0")
define("round", "float int", "0", "coalesce(CAST(TRY_CAST(CAST({0} AS VARCHAR) AS DECIMAL(38, {1:places})) AS DOUBLE), {0})")
define("round", "int|decimal", "0")
define("round", "int|decimal int", "0")
define("floor", N, "int", "CAST(floor({0}) AS BIGINT)")
define("ceil ceiling", N, "int", "CAST(ceil({0}) AS BIGINT)")
define("sign signum", N, "float", "CAST(sign({0}) AS DOUBLE)")
define("sqrt", N, "float", "CASE WHEN {0} < 0 THEN 'NaN'::DOUBLE ELSE sqrt({0}) END")
define("exp cbrt sin cos tan atan degrees radians", N, "float")
define("ln log", N, "float", "ln(CASE WHEN {0} > 0 THEN {0} END)")
define("log10 log2", N, "float", "{name}(CASE WHEN {0} > 0 THEN {0} END)")
define("pow power atan2", f"{N} {N}", "float")
define("pi", "", "float")
define("div", "int int", "int", "({0} // nullif({1}, 0))")
define("mod", f"{N} {N}", "0:", "({0} % nullif({1}, 0))")
define("pmod", f"{N} {N}", "0:", "CASE WHEN {0} % nullif({1}, 0) < 0 THEN ({0} % {1} + {1}) % {1} ELSE {0} % nullif({1}, 0) END")
define("try_divide", f"{N} {N}", "float", "({0} / nullif({1}, 0))")

# Text
define("concat", "array+", "0", "CASE WHEN {*:present} THEN list_concat({*}) END")
define("concat", f"{SCALAR}+", "text", "({*:joined})")
define("concat_ws", "text array", "text", "array_to_string(coalesce({1}, []), {0})")
define("concat_ws", f"text {SCALAR}+", "text", "concat_ws({*:text})")
define("upper ucase", "text", "text", "upper({0:text})")
define("lower lcase", "text", "text", "lower({0:text})")
define("initcap", "text", "text", "array_to_string(list_transform(string_split({0:text}, ' '), lambda braid_v: upper(braid_v[1]) || lower(braid_v[2:])), ' ')")
define("length len char_length character_length", SCALAR, "int", "length({0:text})")
define("trim ltrim rtrim", "text", "text", "{name}({0:text}, ' ')")
define("trim ltrim rtrim", "text text", "text", "{name}({1:text}, {0})")
define("substring substr", f"{SCALAR} int", "text", "substring({0:text}, {1})")
define("substring substr", f"{SCALAR} int int", "text", "substring({0:text}, CASE {1} WHEN 0 THEN 1 ELSE {1} END, {2:count})")
define("left right", f"{SCALAR} int", "text", "{name}({0:text}, {1:count})")
define("lpad rpad", f"{SCALAR} int text", "text", "{name}({0:text}, CAST({1:count} AS INTEGER), {2})")
define("lpad rpad", f"{SCALAR} int", "text", "{name}({0:text}, CAST({1:count} AS INTEGER), ' ')")
define("repeat", "text int", "text")
define("reverse", "text", "text")
define("reverse", "array", "0", "list_reverse({0})")
define("replace translate", "text text text", "text")
define("replace", "text text", "text", "replace({*}, '')")
define("instr", "text text", "int")
define("locate", "text text", "int", "instr({1}, {0})")
define("contains", "text text", "bool")
define("startswith", "text text", "bool", "starts_with({*})")
define("endswith", "text text", "bool", "ends_with({*})")
define("split", "text text", "text[]", "regexp_split_to_array({0}, {1:pattern})")
define("split_part", "text text int", "text", "CASE WHEN {*:present} THEN split_part({*}) END")
define("substring_index", "text text int", "text", "array_to_string(CASE WHEN {2} < 0 THEN string_split({0}, {1})[{2}:] ELSE string_split({0}, {1})[:{2}] END, {1})")
define("rlike regexp regexp_like", "text text", "bool", "regexp_matches({0}, {1:pattern})")
define("regexp_extract", "text text", "text", "regexp_extract({0}, {1:pattern}, 1)")
define("regexp_extract", "text text int", "text", "regexp_extract({0}, {1:pattern}, {2})")
define("regexp_extract_all", "text text int", "text[]", "regexp_extract_all({0}, {1:pattern}, {2})")
define("regexp_replace", "text text text", "text", "regexp_replace({0}, {1:pattern}, {2:replacement}, 'g')")
define("md5 sha1", "text", "text")
define("sha2", "text int", "text", "sha{1:sha}({0})")
define("get_json_object", "text text", "text", "json_extract_string(CASE WHEN json_valid({0}) THEN {0} END, {1:path})")

# Dates and times
define("current_date", "", "date", "current_date")
define("current_timestamp now", "", "timestamp", "now()")
define("to_date", DAY, "date", "{0:date}")
define("to_date", "text text", "date", "CAST(strptime({0}, {1:format}) AS DATE)")
define("to_date", "date|timestamp text", "date", "{0:date}")
define("to_timestamp", DAY, "timestamp", "{0:timestamp}")
define("to_timestamp", "text text", "timestamp", "strptime({0}, {1:format})")
define("date_format", f"{DAY} text", "text", "strftime({0:timestamp}, {1:format})")
define("unix_timestamp to_unix_timestamp", DAY, "int", f"CAST(floor(epoch({INSTANT})) AS BIGINT)")
define("unix_timestamp to_unix_timestamp", "text text", "int", "CAST(floor(epoch(CAST(strptime({0}, {1:format}) AS TIMESTAMPTZ))) AS BIGINT)")
define("from_unixtime", N, "text", "strftime(to_timestamp({0:int}), '%Y-%m-%d %H:%M:%S')")
define("from_unixtime", f"{N} text", "text", "strftime(to_timestamp({0:int}), {1:format})")
define("timestamp_seconds", N, "timestamp", "CAST(to_timestamp({0}) AS TIMESTAMP)")
define("timestamp_millis", "int", "timestamp", "CAST(make_timestamptz(CAST({0} AS BIGINT) * 1000) AS TIMESTAMP)")
define("unix_millis", "timestamp", "int", f"epoch_ms(date_trunc('millisecond', {INSTANT}))")
define("from_utc_timestamp", f"{DAY} text", "timestamp", "timezone({1:zone}, timezone('UTC', {0:timestamp}))")
define("to_utc_timestamp", f"{DAY} text", "timestamp", "timezone('UTC', timezone({1:zone}, {0:timestamp}))")
define("year quarter month day dayofmonth dayofyear weekofyear", DAY, "int", "{name}({0:date})")
define("hour minute second", DAY, "int", "{name}({0:timestamp})")
define("dayofweek", DAY, "int", "(dayofweek({0:date}) + 1)")
define("weekday", DAY, "int", "(isodow({0:date}) - 1)")
define("date_part", f"text {DAY}", "int", "date_part({0:field}, {1:timestamp})")
define("date_add dateadd", f"{DAY} int", "date", "({0:date} + CAST({1} AS INTEGER))")
define("date_sub", f"{DAY} int", "date", "({0:date} - CAST({1} AS INTEGER))")
define("datediff date_diff", f"{DAY} {DAY}", "int", "({0:date} - {1:date})")
define("add_months", f"{DAY} int", "date", "CAST({0:date} + to_months(CAST({1} AS INTEGER)) AS DATE)")
define("last_day", DAY, "date", "last_day({0:date})")
define("next_day", f"{DAY} text", "date", "({0:date} + CAST((CAST({1:weekday} AS INTEGER) - isodow({0:date}) + 6) % 7 + 1 AS INTEGER))")
define("months_between", "date date", "float", "round(date_diff('month', {1}, {0}) + CASE WHEN {0} = last_day({0}) AND {1} = last_day({1}) THEN 0 ELSE (day({0}) - day({1})) / 31 END, 8)")
define("make_date", "int int int", "date")
define("date_trunc", f"text {DAY}", "timestamp", "CAST(date_trunc({0:unit}, {1:timestamp}) AS TIMESTAMP)")
define("trunc", f"{DAY} text", "date", "CAST(date_trunc({1:period}, {0:date}) AS DATE)")
define("timestampdiff", f"text {DAY} {DAY}", "int", "date_sub({0:length}, {1:timestamp}, {2:timestamp})")
define("timestampadd", f"text int {DAY}", "timestamp", "({2:timestamp} + {1} * CAST('1 ' || {0:unit} AS INTERVAL))")

# Arrays, maps and structs
define("array", "_+", "0:[]", "[{*:alike}]")
define("size cardinality array_size", "array", "int", "len({0})")
define("size cardinality", "map", "int", "CAST(cardinality({0}) AS BIGINT)")
define("element_at try_element_at", "array|map _", "element", "{0}[{1}]")
define("array_contains", "array _", "bool", "CASE WHEN list_contains({0}, {1}) THEN true WHEN {*:present} AND list_count({0}) = len({0}) THEN false END")
define("array_join", "array text", "text", "array_to_string({*})")
define("array_max", "array", "element", "list_max({0})")
define("array_min", "array", "element", "list_min({0})")
define("array_distinct", "array", "0", "list_filter({0}, lambda braid_v, braid_i: list_position({0}, braid_v) = braid_i)")
define("sort_array", "array", "0", "list_sort({0}, 'ASC', 'NULLS FIRST')")
define("sort_array", "array bool", "0", "CASE WHEN {1} THEN list_sort({0}, 'ASC', 'NULLS FIRST') ELSE list_sort({0}, 'DESC', 'NULLS LAST') END")
define("array_sort", "array", "0", "list_sort({0}, 'ASC', 'NULLS LAST')")
define("sequence", "int int", "int[]", "generate_series({*}, CASE WHEN {0} > {1} THEN -1 ELSE 1 END)")
define("sequence", "date date", "date[]", "list_transform(generate_series(0, {1} - {0}, CASE WHEN {0} > {1} THEN -1 ELSE 1 END), lambda braid_v: {0} + CAST(braid_v AS INTEGER))")
define("transform", "array _", "1[]", "list_transform({*})")
define("filter", "array _", "0", "list_filter({*})")
define("named_struct", "_+", "struct", "struct_pack({*:fields})")
define("map", "_+", "map", "MAP {*:entries}")
define("map_keys", "map", "key[]")
define("map_values", "map", "element[]")

# Casts that are written as functions
for name, to in {"string": "text", "int": "int", "bigint": "int", "double": "float", "date": "date", "timestamp": "timestamp"}.items():
    define(name, SCALAR, to, "{0:" + to + "}")

ADVICE = {
    "approx_count_distinct": "braid's estimate is another; write count(DISTINCT x), or call braid's approx_count_distinct yourself",
    **dict.fromkeys(["rand", "random", "uuid", "monotonically_increasing_id"], "braid refuses values that a retry would change; use hash(key)"),
    **dict.fromkeys(["hash", "xxhash64"], "braid's hash gives other values; md5 gives the same"),
}


def form_of(call: exp.Anonymous, kinds: Sequence[str]) -> Form:
    name = call.name.lower()
    if name not in FORMS:
        raise Untranslatable(f"the function {name}" + (f": {ADVICE[name]}" if name in ADVICE else ""))
    for form in FORMS[name]:
        pattern = "".join(f"(?:(?:{word.rstrip('+').replace('_', '[a-z]+')}|null) ){'+' * word.endswith('+')}" for word in form.takes.split())
        if re.fullmatch(pattern, "".join(each + " " for each in kinds)):
            return form
    raise Untranslatable(f"{name}({', '.join(kinds)}): with these kinds of arguments, it has not been compared with Spark's")
