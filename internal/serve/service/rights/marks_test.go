package rights_test

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/flight/flightsql"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"braid/api"
	"braid/client"
	"braid/internal/base/pki"
	"braid/internal/lab/labtest"
	"braid/internal/ledger"
)

// mark is in the revoked table's values, in the names of a column and a partition, and in all SQL that reads it.
const mark = "zq7x"

// A caller sends one user's requests as they are, without the client's care.
type caller struct {
	*labtest.Cluster
	web            *http.Client
	address, token string
}

func (c caller) fetch(method, path string, body []byte) string {
	req, err := http.NewRequestWithContext(c.Context(), method, "https://"+c.address+path, bytes.NewReader(body))
	c.Must(err)
	req.Header = http.Header{"Content-Type": {"application/grpc-web+proto"}, "Authorization": {"Bearer " + c.token}}
	res, err := c.web.Do(req)
	c.Must(err)
	defer res.Body.Close()
	answer, err := io.ReadAll(res.Body)
	c.Must(err)
	return res.Header.Get("Grpc-Message") + string(answer)
}

// requestsAbout gives a request for each field that can name the subject, and one with no such field.
func requestsAbout(kind protoreflect.MessageDescriptor, subject string) []proto.Message {
	all := []proto.Message{dynamicpb.NewMessage(kind)}
	for _, field := range [][2]string{{"job", "@"}, {"table", "@"}, {"sql", `FROM "@"`}, {"sql", `INSERT INTO "@" DEFAULT VALUES`}} {
		name, value := protoreflect.Name(field[0]), strings.ReplaceAll(field[1], "@", subject)
		req := dynamicpb.NewMessage(kind)
		set := func(name protoreflect.Name, value protoreflect.Value) bool {
			field := kind.Fields().ByName(name)
			if field != nil {
				req.Set(field, value)
			}
			return field != nil
		}
		set("request_id", protoreflect.ValueOfString(subject))
		set("selection", protoreflect.ValueOfMessage((&api.Selection{Sql: "FROM anything"}).ProtoReflect()))
		if set(name, protoreflect.ValueOfString(value)) {
			all = append(all, req)
		}
	}
	return all
}

// findMarks asks every procedure and page about every subject, and lists those whose answers or errors have the mark.
func (c caller) findMarks(subjects []string) (found []string) {
	note := func(where, answer string) {
		if strings.Contains(answer, mark) {
			found = append(found, where)
		}
	}
	asked := map[string]bool{}
	methods := api.File_braid_proto.Services().Get(0).Methods()
	for _, subject := range subjects {
		for i := range methods.Len() {
			name := string(methods.Get(i).Name())
			for _, req := range requestsAbout(methods.Get(i).Input(), subject) {
				if encoded, _ := proto.Marshal(req); !asked[name+string(encoded)] {
					asked[name+string(encoded)] = true
					framed := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
					note(name, c.fetch(http.MethodPost, "/braid.v1.Braid/"+name, framed))
				}
			}
		}
		note("job.json", c.fetch(http.MethodGet, "/dashboard/job.json?id="+subject, nil))
		note(relayed, c.fetch(http.MethodGet, "/dashboard/status.json?id="+subject, nil))
	}
	note(relayed, c.fetch(http.MethodGet, "/dashboard/tables.json", nil)+c.fetch(http.MethodGet, "/dashboard/stale.json", nil))
	for _, page := range []string{"/dashboard/night.json", "/metrics", "/metrics/cluster"} {
		note(page, c.fetch(http.MethodGet, page, nil))
	}
	return slices.Compact(slices.Sorted(slices.Values(found)))
}

func (c caller) flight(ctx context.Context, sql string) error {
	secure := credentials.NewTLS(c.web.Transport.(*http.Transport).TLSClientConfig)
	conn, err := flightsql.NewClient(c.address, nil, nil, grpc.WithTransportCredentials(secure))
	c.Must(err)
	defer conn.Close()
	ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.token)
	info, err := conn.Execute(ctx, sql)
	c.Must(err)
	_, err = conn.DoGet(ctx, info.Endpoint[0].Ticket)
	return err
}

// plant makes jobs and definitions of every kind from the marked table, and gives their names and ids.
func plant(c *labtest.Cluster) []string {
	c.Load("b", "secret/part="+mark, "SELECT '"+mark+"' || range AS col_"+mark+" FROM range(3)")
	subjects, admin := []string{"secret", "copied", "seen", "named", "twice", "counted", "failed"}, c.At("a")
	for _, req := range []*api.SubmitRequest{
		{Sql: "CREATE TABLE copied AS FROM secret WHERE part = '@'"},
		{Sql: "CREATE TABLE IF NOT EXISTS copied AS FROM secret WHERE part = '@'"},
		{Sql: "CREATE VIEW seen AS FROM copied WHERE part = '@'"},
		{Sql: "CREATE MACRO called() AS TABLE FROM secret WHERE part = '@'"},
		{Sql: "FROM seen WHERE part = '@'", Name: "named"},
		{Sql: "CREATE TABLE twice AS FROM named ORDER BY col_@"},
		{Sql: "CREATE TABLE counted AS SELECT count(*) AS n FROM secret GROUP BY col_@"},
		{Sql: "FROM called()"},
		{Sql: "SELECT col_@::INTEGER FROM secret", Name: "failed"},
	} {
		_, err := admin.Run(c.Context(), &api.SubmitRequest{Sql: strings.ReplaceAll(req.Sql, "@", mark), Name: req.Name}, nil)
		c.Must(err)
	}
	_, _ = admin.Submit(c.Context(), &api.SubmitRequest{Sql: "SELECT no_" + mark + " FROM secret", Name: "failed"}) // its refusal is recorded
	return append(subjects, jobIDs(c)...)
}

func jobIDs(c *labtest.Cluster) (ids []string) {
	jobs, err := c.At("a").Jobs(c.Context(), new(api.JobsRequest))
	c.Must(err)
	for _, job := range jobs {
		ids = append(ids, job.Id)
	}
	return ids
}

func newCaller(c *labtest.Cluster, name, role string) caller {
	profile, err := client.ReadProfile(c.Profile("a"))
	c.Must(err)
	block, _ := pem.Decode([]byte(profile.Authority))
	authority, err := x509.ParseCertificate(block.Bytes)
	c.Must(err)
	token, err := c.At("a").SetUser(c.Context(), &api.User{Name: name, Roles: []string{role}})
	c.Must(err)
	transport := &http.Transport{TLSClientConfig: pki.UserTLS(authority), ForceAttemptHTTP2: true} // its connection ends with the node
	return caller{c, &http.Client{Transport: transport}, profile.Addresses[0], token}
}

// relayed stands for the dashboard's pages that pass on a procedure's answer. They give up soon on a busy node, so they need not find the mark.
const relayed = "the dashboard's calls of the API"

func TestNoProcedureOrPageShowsAnythingOfARevokedTable(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(3, 1))
	bob, monitor, subjects := newCaller(c, "bob", "submit"), newCaller(c, "prometheus", "monitor"), plant(c)

	// The search finds the mark wherever it can be while bob may read it. His jobs, and their request ids, are tried again later.
	want := []string{"/dashboard/night.json", "Catalog", "Doctor", "Explain", "GetJob", "GetOutput", "History", "Jobs", "Loads", "PlanRead",
		"ReadPart", "SelectPart", "Status", "Tables", "Watch", "job.json"}
	if found := slices.DeleteFunc(bob.findMarks(subjects), func(by string) bool { return by == relayed }); !slices.Equal(found, want) {
		t.Errorf("before the REVOKE, the mark is found by\n%v, want\n%v", found, want)
	}
	c.Must(bob.flight(c.Context(), "FROM twice"))
	if found := monitor.findMarks(subjects); len(found) > 0 {
		t.Errorf("a monitor finds the mark by %v", found)
	}

	c.Do("a", "sql", "REVOKE SELECT ON secret FROM PUBLIC")
	c.Do("a", "sql", "GRANT SELECT ON counted TO bob")
	subjects = append(subjects, string(ledger.IDOf("bob", "secret")), string(ledger.IDOf("bob", "twice")))
	if found := bob.findMarks(subjects); len(found) > 0 {
		t.Errorf("after the REVOKE, the mark is found by %v", found)
	}
	c.Must(bob.flight(c.Context(), "FROM counted"))
	for _, sql := range []string{"FROM twice", "SELECT count(*) FROM secret"} {
		if err := bob.flight(c.Context(), sql); status.Code(err) != codes.PermissionDenied {
			t.Errorf("Flight SQL answers %s with %v", sql, err)
		}
	}
}

// A file stays for as long as any of its rows is in the table, and a client says itself which of them to leave out.
func TestAnAdministratorsGrantOpensNoDeletedRows(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(3, 1))
	bob := newCaller(c, "bob", "submit")
	c.Load("b", "secret", "FROM (VALUES (1, 'harmless'), (2, '"+mark+"')) t(day, note)")
	c.Do("a", "sql", "CREATE TABLE kept PARTITIONED BY (day) AS FROM secret")
	c.Do("a", "sql", "INSERT INTO kept FROM secret")
	c.Do("a", "sql", "CREATE TABLE rewritten AS FROM secret")
	for _, table := range []string{"kept", "rewritten"} {
		c.Do("a", "sql", "DELETE FROM "+table+" WHERE day = 2")
		c.Do("a", "sql", "GRANT SELECT ON "+table+" TO bob")
	}
	subjects := append(jobIDs(c), "kept", "rewritten")
	if found := bob.findMarks(subjects); !slices.Contains(found, "ReadPart") || !slices.Contains(found, "SelectPart") {
		t.Errorf("before the REVOKE, the deleted rows are found only by %v", found)
	}
	c.Do("a", "sql", "REVOKE SELECT ON secret FROM PUBLIC")
	if found := bob.findMarks(subjects); len(found) > 0 {
		t.Errorf("the deleted rows are found by %v", found)
	}
	c.Must(bob.flight(c.Context(), "FROM kept"))
}
