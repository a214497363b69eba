package sqltext_test

import (
	"slices"
	"strings"
	"testing"

	"braid/internal/base/sqltext"
)

// hiding are tokens in which neither a semicolon nor a parameter counts.
var hiding = []string{
	`'; $x'`, `'it''s; $x'`, `'\' || '; $x'`, `E'\'; $x'`, `"; $x"`, `$$; $x'$$`, `$a$ $$; $x $a$`,
	"-- ; $x '\n", `/* ; /* $x */ ; ' */`, `price$x`,
}

func TestStringsNamesAndCommentsHideWhatIsInThem(t *testing.T) {
	for _, token := range hiding {
		statement := "SELECT " + token + " -$x"
		statements, rest := sqltext.Split(" ; " + statement + "; -- end")
		if !slices.Equal(statements, []string{statement}) || rest != "" {
			t.Errorf("%s splits into %q and %q", statement, statements, rest)
		}
		bound, _ := sqltext.Bind(statement, func(string) (string, error) { return sqltext.Guess("-1"), nil })
		if want := "SELECT " + token + " -(-1)"; bound != want {
			t.Errorf("got %s, want %s", bound, want)
		}
	}
}

func TestAnUnclosedTokenAwaitsMore(t *testing.T) {
	for _, sql := range []string{"SELECT ';", `SELECT ";`, "SELECT $$;", "/* /* */ ;", `SELECT e'\';`, "SELECT 1"} {
		if statements, rest := sqltext.Split(sql); len(statements) > 0 || rest != sql {
			t.Errorf("%s splits into %q and %q", sql, statements, rest)
		}
	}
}

func TestOnlyPlainNumbersLoseTheirQuotes(t *testing.T) {
	for value, want := range map[string]string{"1.5": "1.5", "007": "'007'", "2027-01-04": "'2027-01-04'", "": "''", "o'c": "'o''c'"} {
		if got := sqltext.Guess(value); got != want {
			t.Errorf("%s becomes %s, want %s", value, got, want)
		}
	}
}

func FuzzAValueStaysInItsLiteral(f *testing.F) {
	for _, token := range hiding {
		f.Add(token)
	}
	f.Fuzz(func(t *testing.T, value string) {
		sqltext.Split(value)
		bound, _ := sqltext.Bind("SELECT e $x; -- note", func(string) (string, error) { return sqltext.Guess(value), nil })
		if statements, rest := sqltext.Split(sqltext.OneLine(bound)); len(statements) != 1 || rest != "" || !strings.HasSuffix(statements[0], sqltext.Guess(value)+")") {
			t.Errorf("%q splits into %q and %q", bound, statements, rest)
		}
	})
}
