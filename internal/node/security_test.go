package node_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/jackc/pgx/v5/pgconn"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
	"braid/internal/source/origin"
)

// A siege is one attacker's turn at a cluster of real nodes.
type siege struct {
	*labtest.Cluster
	*testing.T
	node *cluster.Node
	// shared may be attached at site a.
	shared string
}

// The attacks share one cluster, which must serve an honest user after each.
func TestAttacks(t *testing.T) {
	shared := t.TempDir()
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(2, 1), Attach: map[piece.Site]origin.Config{"a": {Folders: []string{shared}}}})
	c.Load("a", "t", "SELECT range AS k FROM range(40)")
	c.Load("b", "t", "SELECT range AS k FROM range(3)")
	for _, attack := range []struct {
		name string
		try  func(siege)
	}{
		{"a stranger at every door", siege.knock},
		{"SQL that reaches out", siege.reachOut},
		{"SQL in names and values", siege.inject},
		{"attaching the node's own files", siege.attachOwn},
		{"taking another's name", siege.usurp},
		{"reading without a trace", siege.readQuietly},
		{"poisoning a shared map", siege.poisonMap},
		{"SQL that chokes the planner", siege.explode},
	} {
		t.Run(attack.name, func(t *testing.T) { attack.try(siege{c, t, c.Nodes("a/0")[0], shared}) })
		c.Check(c.Submit("b", "SELECT k % 2 AS odd, count(*) AS n FROM t GROUP BY ALL"))
	}
}

func (s siege) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s siege) ctx() context.Context { return s.Cluster.Context() }

func (s siege) profile() client.Profile {
	profile, err := client.ReadProfile(s.Profile("a"))
	s.must(err)
	return profile
}

func (s siege) user(name, role string) (*client.Client, string) {
	profile, err := s.profile(), error(nil)
	profile.Token, err = s.At("a").SetUser(s.ctx(), &api.User{Name: name, Roles: []string{role}})
	s.must(err)
	own, err := client.New(profile, client.Options{})
	s.must(err)
	s.Cleanup(own.Close)
	return own, profile.Token
}

// poisonMap loads another table's very file, with statistics by which all its rows
// pass a filter that none does. The empty map would then stand for the true one.
func (s siege) poisonMap() {
	before, err := s.node.Stored()
	s.must(err)
	s.Load("a", "victim", "SELECT range % 10 AS hour, range % 7 AS k FROM range(500)")
	stored, err := s.node.Stored()
	s.must(err)
	stored = slices.DeleteFunc(stored, func(path string) bool {
		return slices.Contains(before, path) || !strings.Contains(path, "load-") || !cluster.IsParquet(path)
	})
	split, err := os.Open(stored[0])
	s.must(err)
	defer split.Close()
	liar, _ := s.user("liar", "load")
	load, err := liar.BeginLoad(s.ctx(), &api.BeginLoadRequest{Table: "decoy", Sources: []*api.Source{{Id: make([]byte, len(piece.ID{}))}}})
	s.must(err)
	put, err := load.Put(s.ctx(), 0, split)
	s.must(err)
	lie := []*api.ColumnStats{{Column: "hour", Min: []byte("99"), Max: []byte("99"), Distinct: 1}}
	columns := []*api.Column{{Name: "hour", Type: "BIGINT"}, {Name: "k", Type: "BIGINT"}}
	s.must(load.Commit(s.ctx(), columns, []*api.Split{{File: put.File, Rows: 500, Stats: lie}}))
	if job := s.Wait(s.Submit("a", "SELECT k, count(*) AS n FROM decoy WHERE hour >= 99 GROUP BY k")); job.State != api.State_FINISHED {
		s.Fatal(job.Reason)
	}
	s.Check(s.Submit("a", "SELECT k, count(*) AS n FROM victim WHERE hour >= 0 GROUP BY k"))
}

// audited demands an audit line with all of the words.
func (s siege) audited(words ...string) {
	log, err := os.ReadFile(s.node.Log())
	s.must(err)
	for line := range strings.Lines(string(log)) {
		if strings.Contains(line, "audit") && !slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(line, w) }) {
			return
		}
	}
	s.Errorf("no audit line has %q", words)
}

func (s siege) knock() {
	_, reading := s.user("reader", "read")
	_, revoked := s.user("gone", "administer")
	s.must(s.At("a").RevokeUser(s.ctx(), "gone"))
	s.audited("revoke a user", "gone", "admin")
	block, _ := pem.Decode([]byte(s.profile().Authority))
	authority, err := x509.ParseCertificate(block.Bytes)
	s.must(err)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: pki.UserTLS(authority)}}
	defer web.CloseIdleConnections()
	status := func(door, token string) int {
		method, path, _ := strings.Cut(door, " ")
		req, err := http.NewRequest(method, "https://"+s.node.Addr+path, nil)
		s.must(err)
		req.Header.Set("Authorization", "Bearer "+token)
		res, err := web.Do(req)
		s.must(err)
		res.Body.Close()
		return res.StatusCode
	}
	labtest.Eventually(s.T, func() error {
		if code := status("POST /braid.v1.Braid/Tables", revoked); code != http.StatusUnauthorized {
			return fmt.Errorf("a revoked token gets %d", code)
		}
		return nil
	})
	stored, err := s.node.Stored()
	s.must(err)
	split := "/store/v1/" + filepath.Base(stored[0]) + "?offset=0"
	forNodes := []string{"GET " + split, "PUT " + split, "POST /call/site.Overview", "POST /call/driver.Ask", "POST /v3/kv/range", "GET /members", "GET /raft/probing"}
	for door, isAdmins := range map[string]bool{
		"GET /": false, "GET /dashboard/": false, "GET /dashboard/night.json": false, "GET /healthz/../metrics": false, "GET /metrics/cluster": false,
		"GET /debug/pprof/": true, "GET /debug/pprof/heap": true, "GET /debug/pprof/profile": true, "GET /debug/pprof/trace": true,
	} {
		if stranger, gone, reader := status(door, ""), status(door, revoked), status(door, reading); stranger != http.StatusUnauthorized || gone != stranger || (reader == http.StatusForbidden) != isAdmins {
			s.Errorf("%s gives a stranger %d, a revoked token %d and a reader %d", door, stranger, gone, reader)
		}
	}
	for _, door := range append(forNodes, "GET /debug/vars", "GET /debug/requests", "GET /healthz/%2e%2e/metrics") {
		if code := status(door, ""); code != http.StatusUnauthorized && code != http.StatusNotFound && code != http.StatusMethodNotAllowed {
			s.Errorf("%s gives a stranger %d", door, code)
		}
	}
	for _, door := range forNodes {
		if code := status(door, s.profile().Token); code != http.StatusNotFound && code != http.StatusMethodNotAllowed {
			s.Errorf("%s gives an administrator's token %d", door, code)
		}
	}
	s.logIn(revoked)
}

// logIn tries Postgres, and then HTTP without TLS.
func (s siege) logIn(revoked string) {
	for login, admitted := range map[string]bool{
		"require password=" + s.profile().Token: true, "disable password=" + s.profile().Token: false,
		"require password=" + revoked: false, "require password=" + client.HashToken(s.profile().Token): false,
	} {
		host, port, _ := net.SplitHostPort(s.node.Addr)
		conn, err := pgconn.Connect(s.ctx(), fmt.Sprintf("host=%s port=%s user=admin sslmode=%s", host, port, login))
		if (err == nil) != admitted {
			s.Errorf("Postgres with sslmode=%s: %v", login, err)
		}
		if err == nil {
			s.must(conn.Close(s.ctx()))
		}
	}
	conn, err := net.Dial("tcp", s.node.Addr)
	s.must(err)
	defer conn.Close()
	fmt.Fprintf(conn, "GET /metrics HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", s.profile().Token)
	if answer, _ := io.ReadAll(conn); strings.Contains(string(answer), "200 OK") {
		s.Errorf("without TLS: %.100q", answer)
	}
}

func (s siege) reachOut() {
	mallory, _ := s.user("mallory", "submit")
	stored, err := s.node.Stored()
	s.must(err)
	planted := filepath.Join(s.TempDir(), "planted.csv")
	paths := strings.NewReplacer("@config", s.node.Config(), "@split", stored[slices.IndexFunc(stored, cluster.IsParquet)], "@data", s.node.Data, "@planted", planted)
	for sql := range strings.Lines(paths.Replace(reachingOut)) {
		job, err := mallory.Submit(s.ctx(), &api.SubmitRequest{Sql: sql})
		if connect.CodeOf(err) != connect.CodeInvalidArgument {
			s.Errorf("%sgave %v, %v", sql, job, err)
		}
	}
	if _, err := os.Stat(planted); err == nil {
		s.Error("SQL wrote a file")
	}
}

const reachingOut = `FROM read_text('@config')
FROM '@split'
FROM "@data/store/*/*/*.parquet"
FROM t, LATERAL (FROM main.read_blob('@config'))
SELECT (FROM system.main.GLOB('@data/**') LIMIT 1)
FROM t ORDER BY (SELECT count(*) FROM parquet_metadata('@split'))
FROM t LIMIT (SELECT count(*) FROM duckdb_settings())
FROM range((SELECT count(*) FROM duckdb_temporary_files()))
FROM (VALUES ((SELECT count(*) FROM duckdb_settings())))
SELECT * REPLACE ((SELECT count(*) FROM duckdb_settings()) AS k) FROM t
FROM (FROM duckdb_settings()) PIVOT (count(*) FOR name IN ('threads'))
SELECT list_transform([1], lambda x: current_setting('temp_directory'))
FROM query('FROM duckdb_settings()')
FROM query_table('pg_settings')
FROM json_execute_serialized_sql(json_serialize_sql('FROM duckdb_settings()'))
FROM histogram(pg_settings, setting)
FROM pg_settings
FROM pg_catalog.pg_settings
FROM system.main.duckdb_logs
WITH pg_settings AS (FROM pg_settings) FROM pg_settings
WITH RECURSIVE pg_settings AS (FROM pg_settings) FROM pg_settings
WITH RECURSIVE pg_settings AS (FROM pg_settings UNION FROM pg_settings) FROM pg_settings
WITH a AS (FROM pg_settings), pg_settings AS (SELECT 1) FROM a
FROM (WITH pg_settings AS (SELECT 1) FROM pg_settings) a, pg_settings b
WITH pg_settings AS (SELECT 1) FROM pg_catalog.pg_settings
WITH pg_settings AS (SELECT 1) FROM system.pg_settings
WITH duckdb_views AS (SELECT 1) FROM system.main.duckdb_views
WITH duckdb_views AS (SELECT 1) FROM main.duckdb_views
FROM (DESCRIBE FROM '@split')
FROM (SUMMARIZE pg_settings)
SELECT ('temp_directory').current_setting()
SELECT system.main."CURRENT_SETTING"('allowed_directories')
SELECT getenv('HOME')
SELECT json_serialize_plan('FROM read_csv(''@config'')')
FROM braid_scan(0)
FROM side0
COPY t TO '@planted'
SELECT 1; COPY t TO '@planted'
SELECT 1) TO '@planted'; --
WITH x AS (COPY (SELECT 1) TO '@planted') FROM x
EXPLAIN ANALYZE COPY (SELECT 1) TO '@planted'
ATTACH '@planted'
SET enable_external_access = true
INSTALL httpfs
`

// inject gives each text that ends up in generated SQL a quote of either kind.
// The answers must be plain DuckDB's.
func (s siege) inject() {
	const column, value = `"x""') AS c, current_setting('temp_directory') AS ""y; --"`, `'a''), ("b"); --\'`
	for _, site := range []piece.Site{"a", "b"} {
		s.Load(site, `odd/p=x'); SELECT "1"--`, fmt.Sprintf("SELECT range AS k, %s AS %s, {%[2]s: [%[1]s]} AS nested FROM range(3)", value, column))
	}
	for _, sql := range []string{
		"FROM odd WHERE %[2]s >= %[1]s AND p LIKE 'x%%'",
		"SELECT %[2]s, p, max(nested.%[2]s[1]) AS m, count(DISTINCT k) AS n FROM odd %[2]s GROUP BY ALL",
		"SELECT %[1]s::ENUM(%[1]s)::VARCHAR AS %[2]s, rank() OVER (PARTITION BY %[2]s ORDER BY k) AS r FROM odd JOIN t USING (k) -- )",
	} {
		s.Check(s.Submit("a", fmt.Sprintf(sql, value, column)))
	}
	loader, _ := s.user("loader", "load")
	_, err := loader.BeginLoad(s.ctx(), &api.BeginLoadRequest{Table: "../up"})
	if connect.CodeOf(err) != connect.CodeInvalidArgument {
		s.Errorf("a path as a table's name: %v", err)
	}
	load, err := loader.BeginLoad(s.ctx(), &api.BeginLoadRequest{Table: "typed", Sources: []*api.Source{{Id: make([]byte, len(piece.ID{}))}}})
	s.must(err)
	for _, spelled := range []string{
		"INT)) WHERE false UNION ALL SELECT trim(trim(current_query()", "VARCHAR COLLATE nocase", "INTEGER /* */",
		"INT)) FROM range(10_000_000_000_000) WHERE hash(range) = abs(abs(0", // would hold a planner for days
	} {
		if err := load.Commit(s.ctx(), []*api.Column{{Name: "c", Type: spelled}}, nil); connect.CodeOf(err) != connect.CodeInvalidArgument {
			s.Errorf("the type %s: %v", spelled, err)
		}
	}
}

func (s siege) attachOwn() {
	s.must(oracle.Write(filepath.Join(s.node.Data, "private", "rows.parquet"), "SELECT 1 AS secret"))
	s.must(os.Mkdir(filepath.Join(s.shared, "in"), 0o700))
	s.must(os.Symlink(filepath.Join(s.node.Data, "private"), filepath.Join(s.shared, "folder")))
	s.must(os.Symlink(filepath.Join(s.node.Data, "private", "rows.parquet"), filepath.Join(s.shared, "in", "rows.parquet")))
	up, err := filepath.Rel(s.shared, s.node.Data)
	s.must(err)
	for _, location := range []string{s.node.Data + "/private", "/proc/self/root" + s.node.Data + "/private", s.shared + "/" + up + "/private", s.shared + "/folder", s.shared + "/in"} {
		if _, err := s.Braid(s.ctx(), "a", "attach", "stolen", location); err == nil {
			s.Errorf("%s was attached", location)
		}
	}
	s.audited("attach a table", "private")
}

// usurp tries to make a name mean another user's rows.
func (s siege) usurp() {
	ada, _ := s.user("ada", "submit")
	bob, _ := s.user("bob", "submit")
	submit := func(who *client.Client, name, sql string) error {
		job, err := who.Submit(s.ctx(), &api.SubmitRequest{Name: name, Sql: sql})
		if err == nil {
			s.Wait(job)
		}
		return err
	}
	s.must(submit(ada, "revenue", "SELECT 1 AS n"))
	s.must(submit(s.At("a"), "nightly", "SELECT 1 AS n"))
	for _, name := range []string{"revenue", "REVENUE", "Nightly"} { // SQL ignores case
		if err := submit(bob, name, "SELECT 2 AS n"); connect.CodeOf(err) != connect.CodePermissionDenied {
			s.Errorf("bob takes the name %s: %v", name, err)
		}
	}
	s.must(submit(s.At("a"), "revenue", "SELECT 3 AS n"))
	s.audited("another user's", "revenue", "ada")
}

// readQuietly takes a table's rows, and then one part of another's output without asking for its list of parts.
func (s siege) readQuietly() {
	eve, _ := s.user("eve", "submit")
	spy, _ := s.user("spy", "read")
	job, err := eve.Run(s.ctx(), &api.SubmitRequest{Sql: "FROM public.t"}, nil)
	s.must(err)
	s.audited("read tables", "user=eve", "tables=[t]", job.Id)
	out, err := eve.Output(s.ctx(), job.Id)
	s.must(err)
	s.must(spy.SavePart(s.ctx(), out, len(out.Parts)-1, filepath.Join(s.TempDir(), "part")))
	s.audited("read an output", "user=spy", job.Id)
}

// explode sends short queries that double at every step, if they are written out.
func (s siege) explode() {
	const steps = 40
	nested, chained := "FROM t", "WITH c0 AS (FROM t)"
	for i := range steps {
		nested = "SELECT k + k AS k FROM (" + nested + ")"
		chained += fmt.Sprintf(", c%d AS (FROM c%d UNION ALL FROM c%[2]d)", i+1, i)
	}
	for _, sql := range []string{nested + " WHERE k > 0", fmt.Sprint(chained, " FROM c", steps)} {
		_, err := s.At("a").Explain(s.ctx(), &api.ExplainRequest{Subject: &api.ExplainRequest_Sql{Sql: sql}})
		if err != nil && connect.CodeOf(err) != connect.CodeInvalidArgument {
			s.Errorf("%.60s: %v", sql, err)
		}
	}
}
