package ddl

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestAFunctionIsReadAndWrittenBack(t *testing.T) {
	s, err := Parse(`create or replace function s.risk(grams DOUBLE PRECISION, "a b" STRUCT(x INT, y DECIMAL(9, 2))[] DEFAULT NULL)
		returns TIMESTAMP WITH TIME ZONE with (Handler = 'score', environment = 'it''s', hang_after = '90s') deterministic language python strict
		as $code$ print('a;b', "$$") $code$;`)
	if err != nil {
		t.Fatal(err)
	}
	want := &Python{Types: []string{"DOUBLE PRECISION", "STRUCT(x INT, y DECIMAL(9, 2))[]"}, Returns: "TIMESTAMP WITH TIME ZONE", Handler: "score",
		Source: ` print('a;b', "$$") `, Environment: "it's", Strict: true, Deterministic: true, Patience: 90 * time.Second}
	if !reflect.DeepEqual(s.Python, want) || s.Tag() != "CREATE FUNCTION" || s.Parameters[1] != (Parameter{Name: "a b", Default: "NULL"}) {
		t.Fatalf("got %+v with %+v", s, s.Python)
	}
	again, err := Parse("CREATE FUNCTION s.risk" + s.PythonSQL())
	if err != nil || !reflect.DeepEqual(again.Definition, s.Definition) {
		t.Errorf("%s\nis read as %+v, %v", s.PythonSQL(), again, err)
	}
}

func TestAMalformedFunctionIsRefused(t *testing.T) {
	for rest, want := range map[string]string{
		"(a) RETURNS INT LANGUAGE PYTHON AS 'x'":                                    "needs a name and a type",
		"(a INT) LANGUAGE PYTHON AS 'x'":                                            "write RETURNS",
		"(a INT) RETURNS INT LANGUAGE SQL AS 'x'":                                   "the only language is PYTHON",
		"(a INT) RETURNS INT AS 'x'":                                                "write LANGUAGE PYTHON",
		"(a INT) RETURNS INT LANGUAGE PYTHON":                                       "the code between",
		"(a INT) RETURNS INT LANGUAGE PYTHON AS $$ x":                               "syntax error",
		"(a INT) RETURNS INT) || (1 LANGUAGE PYTHON AS 'x'":                         "is not a type",
		"(a INT) RETURNS INT LANGUAGE PYTHON WITH (packages = 'x') AS 'x'":          `no option "packages"`,
		"(a INT) RETURNS INT LANGUAGE PYTHON WITH (handler = 'a.b') AS 'x'":         "not the name of a Python function",
		"(a INT) RETURNS INT LANGUAGE PYTHON WITH (hang_after = '9') AS 'x'":        "hang_after is a time",
		"(a INT) RETURNS INT LANGUAGE PYTHON AS '" + strings.Repeat("x", 1e5) + "'": "the limit is",
	} {
		if _, err := Parse("CREATE FUNCTION f" + rest); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80s gives %v, want %s", rest, err, want)
		}
	}
}
