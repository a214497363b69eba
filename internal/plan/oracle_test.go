package plan_test

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/plan"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// An oracle is plain DuckDB with a world's tables. It runs in a child process,
// because a mutated query may crash DuckDB or never end.
type oracle struct {
	child     *exec.Cmd
	questions *gob.Encoder
	answers   *gob.Decoder
}

type oracleQuestion struct {
	SQL    string
	Args   []string
	Script bool
}

type oracleAnswer struct {
	Rows  [][]string
	Error string
}

const (
	oracleEnv = "BRAID_TEST_ORACLE"
	// oracleLimit only decides whether a query is tried. Nearly all take milliseconds, and a few would take for ever.
	oracleLimit = 20 * time.Second
)

// serveOracleIfAsked makes this process an oracle, until its parent has no more questions.
func serveOracleIfAsked() {
	if os.Getenv(oracleEnv) == "" {
		return
	}
	db := must(duck.Open("SET GLOBAL TimeZone = 'UTC'; SET threads = 1; SET memory_limit = '512MB'; SET temp_directory = ''"))
	questions, answers := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	for {
		var q oracleQuestion
		var a oracleAnswer
		err := questions.Decode(&q)
		if err != nil {
			os.Exit(0)
		}
		limit := time.AfterFunc(oracleLimit, func() { os.Exit(1) })
		if q.Script {
			err = db.Exec(q.SQL)
		} else {
			a.Rows, err = db.Texts(q.SQL, q.Args...)
		}
		if limit.Stop(); err != nil {
			a.Error = err.Error()
		}
		must(0, answers.Encode(a))
	}
}

func startOracle(script string) oracle {
	child := exec.Command(must(os.Executable()))
	child.Env = append(os.Environ(), oracleEnv+"=1")
	o := oracle{child, gob.NewEncoder(must(child.StdinPipe())), gob.NewDecoder(must(child.StdoutPipe()))}
	must(0, child.Start())
	o.exec(script)
	return o
}

func (o oracle) stop() {
	_ = o.child.Process.Kill()
	_ = o.child.Wait()
}

// oracleLost is the panic by which a query is abandoned, once the oracle has died of it.
type oracleLost struct{}

func (o oracle) call(q oracleQuestion) ([][]string, error) {
	var a oracleAnswer
	if o.questions.Encode(q) != nil || o.answers.Decode(&a) != nil || strings.Contains(a.Error, "database has been invalidated") {
		panic(oracleLost{})
	}
	if a.Error != "" {
		return nil, errors.New(a.Error)
	}
	return a.Rows, nil
}

func (o oracle) ask(sql string, args ...string) ([][]string, error) {
	return o.call(oracleQuestion{SQL: sql, Args: args})
}

func (o oracle) exec(script string) { must(o.call(oracleQuestion{SQL: script, Script: true})) }

// mostRows keeps a join that has lost its condition from taking the time of a hundred queries.
const mostRows = 3000

func (o oracle) rows(query string) ([][]string, error) {
	return o.ask(fmt.Sprintf("SELECT coalesce(COLUMNS(*)::VARCHAR, '%s') FROM (%s\n) LIMIT %d", null, query, mostRows+1))
}

// store writes a query's rows as Parquet, and throws them away.
func (o oracle) store(query string) error {
	_, err := o.call(oracleQuestion{SQL: "COPY (" + query + "\n) TO '/dev/null' (FORMAT parquet, USE_TMP_FILE false)", Script: true})
	return err
}

// columns gives the names and types that a query's rows have once they are stored. A plain
// DESCRIBE would not do: it calls `id AS ID` by the name that the table has for it.
func (o oracle) columns(query string) ([]piece.Column, error) {
	rows, err := o.ask("DESCRIBE SELECT first(COLUMNS(*)) FROM (" + query + "\n)")
	return rel.Each(rows, func(row []string) piece.Column {
		column := piece.Column{Name: row[0], Type: plan.Storable(row[1])}
		if column.Type != row[1] {
			column.Declared = row[1]
		}
		return column
	}), err
}

// A property is one respect in which an answer can equal DuckDB's. It says how an
// answer differs in that respect, or gives "".
type property func(rows [][]string) string

// properties lists what can be compared: the rows as a multiset, the rows in order,
// and the same for each column alone. A query with ties in its ORDER BY, or with
// an any_value, fixes only some of these.
func properties(want [][]string, columns []piece.Column) []property {
	all := []property{func(rows [][]string) string {
		if len(rows) != len(want) {
			return fmt.Sprintf("%d rows, want %d", len(rows), len(want))
		}
		return ""
	}}
	compare := func(from, to int, ordered bool) property {
		some := func(rows [][]string) [][]string {
			return rel.Each(rows, func(row []string) []string { return row[from:to] })
		}
		return func(rows [][]string) string {
			if problem := differ(some(rows), some(want), columns[from:to], ordered); problem != "" {
				return fmt.Sprintf("columns %d to %d (in order: %v): %s", from+1, to, ordered, problem)
			}
			return ""
		}
	}
	for _, ordered := range []bool{false, true} {
		all = append(all, compare(0, len(columns), ordered))
		for i := range columns {
			all = append(all, compare(i, i+1, ordered))
		}
	}
	return all
}

// mostShuffles is how often DuckDB must repeat its answer before another one counts as
// wrong. It is large because braid may hit on a tie's rare outcome, and it costs
// little, because nearly every query that leaves something open shows that at once.
const mostShuffles = 400

// otherAnswers yields what else DuckDB answers to a query, when all that docs/sql.md leaves
// open is varied: whether it optimizes, the order of the tables' rows, and every other
// order that is not promised. The planner has no part in this.
func (o oracle) otherAnswers(query string) func(yield func([][]string, error) bool) {
	return func(yield func([][]string, error) bool) {
		order := func(by string) {
			for _, table := range tableNames {
				o.exec(fmt.Sprintf("CREATE OR REPLACE TABLE %s AS FROM %[1]s ORDER BY %s", table, by))
			}
		}
		texts := []string{query}
		// The rewritten queries below may not bind, or may fail on a row that a filter had spared. This one varies the output's order even then.
		if !promisesOrder(o.ask, must(syntax.Parse(o.ask, query))) {
			texts[0] = "FROM (" + query + "\n) ORDER BY random()"
		}
		for _, clustered := range []bool{true, false} {
			for _, deep := range []bool{true, false} {
				shuffled, _ := syntax.Print(o.ask, shuffle(o.ask, must(syntax.Parse(o.ask, query)), deep, clustered))
				if _, err := o.columns(shuffled); err == nil {
					texts = rel.Merge([]string{shuffled}, texts)
					break
				}
			}
		}
		o.exec("SELECT setseed(0)")
		defer o.exec("RESET disabled_optimizers; RESET perfect_ht_threshold")
		defer order("id")
		for i := range mostShuffles {
			if i == 2 { // so that groups come in the order of their first rows
				o.exec("SET perfect_ht_threshold = 0")
			}
			if i == mostShuffles/2 {
				o.exec("SET disabled_optimizers = '" + must(o.ask("SELECT string_agg(name, ',') FROM duckdb_optimizers()"))[0][0] + "'")
			}
			o.exec(fmt.Sprint("SET VARIABLE salt = ", i))
			if i > 0 {
				order("random()")
			}
			if !yield(o.rows(texts[i%len(texts)])) {
				return
			}
		}
	}
}
