package budget_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow/flight/flightsql"
	"github.com/apache/arrow-go/v18/arrow/flight/gen/flight"
	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/client"
	"braid/internal/base/pki"
	"braid/internal/lab/labtest"
	"braid/internal/serve/budget"
)

// memoryCap allows for the garbage that Go's collector leaves beside a full budget.
const memoryCap = 3 * budget.Limit

// A route is one call of one protocol.
type route struct {
	method, path, contentType string
	// request gets the largest answer that the test's data allows.
	request proto.Message
	// calls is how many answers are left unread.
	calls int
}

// frame begins a message of so many bytes.
func (r route) frame(size int) []byte {
	if r.contentType == "application/proto" {
		return nil
	}
	return binary.BigEndian.AppendUint32([]byte{0}, uint32(size))
}

// A victim is a node with long SQL in its history and a large output, and a user who may make every call.
type victim struct {
	*labtest.Cluster
	profile      client.Profile
	ended, waits *api.Job
}

func newVictim(t *testing.T) victim {
	v := victim{Cluster: labtest.StartWithoutRaceDetector(t, labtest.Sites(1, 1))}
	path := filepath.Join(t.TempDir(), "greedy.yaml")
	v.Do("a", "user", "add", "greedy", "--roles", "administer", "--out", path)
	var err error
	v.profile, err = client.ReadProfile(path)
	v.Must(err)
	v.Load("a", "t", "SELECT range AS k FROM range(400000)")
	v.Do("a", "submit", "--wait", "--name", "large", "SELECT k, sha256(k::VARCHAR) AS noise FROM t")
	v.Do("a", "declare", "pending", "--sites", "a", "--seal-by", "day") // a job on it waits for ever
	long := strings.Repeat("x", 200_000)
	for i := range 20 {
		v.Wait(v.Submit("a", fmt.Sprintf("CREATE VIEW v%d AS SELECT '%s' AS x", i, long)))
	}
	v.ended = v.Wait(v.Submit("a", "SELECT k, sha256(k::VARCHAR) /* "+long+" */ FROM t"))
	v.waits = v.Submit("a", "SELECT count(*) /* "+long+" */ FROM pending")
	return v
}

// routes goes by each protocol's own list of calls, so a new one fails the test until it is listed here.
func (v victim) routes(t *testing.T) (all []route) {
	job, change := &api.JobRequest{Job: v.ended.Id}, &api.ChangeRequest{Job: v.ended.Id}
	ticket, err := flightsql.CreateStatementQueryTicket([]byte("FROM large LIMIT 60000"))
	v.Must(err)
	requests := map[string]proto.Message{
		"Submit": &api.SubmitRequest{Sql: v.waits.Sql, RequestId: "again"}, "GetJob": job, "Status": job, "Cancel": change, "Retry": change,
		"Watch": &api.WatchRequest{Job: v.waits.Id}, "Explain": &api.ExplainRequest{Subject: &api.ExplainRequest_Job{Job: v.ended.Id}}, "GetOutput": &api.OutputRequest{Job: v.ended.Id},
		"ReadPart": &api.ReadPartRequest{Job: v.ended.Id}, "PlanRead": &api.PlanReadRequest{Sql: `FROM "` + v.ended.Id + `"`},
		"SelectPart": &api.SelectPartRequest{Job: v.ended.Id, Selection: &api.Selection{Sql: "FROM it"}}, "DoGet": &flight.Ticket{Ticket: ticket},
	}
	const listings = "Jobs History Tables Catalog Grants Loads Users Nodes Doctor Forecast Backup Environments "
	const shortAnswers = "TablesRead Declare CopyBy Restrict Release Retain Seal Drop Revert Attach Detach AnnounceLoad Follow LoadedFiles Forgo BeginLoad PutSplit ReuseSplits Readers ReadFiles " +
		"ListSplits CommitLoad RenewLoad AbortLoad Keep BackupSaved SetUser RevokeUser CapPriority GiveName Invite Drain Remove DeclareLost " +
		"BeginEnvironment PutEnvironmentChunk AddEnvironment RemoveEnvironment " +
		"Handshake ListFlights GetFlightInfo PollFlightInfo GetSchema DoPut DoExchange DoAction ListActions"
	for name := range strings.FieldsSeq(listings + shortAnswers) {
		requests[name] = new(api.Done) // an empty message
	}
	add := func(service, name, contentType string) {
		if requests[name] == nil {
			t.Fatalf("give this test the request for which %s has its largest answer, and see that service.costOf allows for that", name)
		}
		calls := 1200
		if slices.Contains(strings.Fields(shortAnswers), name) {
			calls = 100
		}
		all = append(all, route{http.MethodPost, "/" + service + "/" + name, contentType, requests[name], calls})
	}
	braid := api.File_braid_proto.Services().Get(0)
	for i := range braid.Methods().Len() {
		m := braid.Methods().Get(i)
		add(string(braid.FullName()), string(m.Name()), map[bool]string{false: "application/proto", true: "application/connect+proto"}[m.IsStreamingClient() || m.IsStreamingServer()])
	}
	arrow := flight.File_Flight_proto.Services().Get(0)
	for i := range arrow.Methods().Len() {
		add(string(arrow.FullName()), string(arrow.Methods().Get(i).Name()), "application/grpc")
	}
	for _, page := range []string{"/", "/metrics", "/metrics/cluster", "/debug/pprof/heap", "/dashboard/", "/dashboard/night.json", "/dashboard/tables.json",
		"/dashboard/stale.json", "/dashboard/job.json?id=" + v.ended.Id, "/dashboard/status.json?id=" + v.ended.Id} {
		all = append(all, route{http.MethodGet, page, "application/proto", new(api.Done), 400})
	}
	return all
}

// connect gives a client that lets the node send only a few bytes of an answer until that is read.
func (v victim) connect(t *testing.T) *http.Transport {
	authority := x509.NewCertPool()
	authority.AppendCertsFromPEM([]byte(v.profile.Authority))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authority, ServerName: pki.ServerName}, ForceAttemptHTTP2: true,
		MaxConnsPerHost: 32, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}}
	t.Cleanup(transport.CloseIdleConnections)
	return transport
}

// call states a message's size, sends some of it, and then stalls unless that was all.
func (v victim) call(ctx context.Context, by http.RoundTripper, r route, size int, sent []byte) (*http.Response, error) {
	body := io.MultiReader(bytes.NewReader(r.frame(size)), bytes.NewReader(sent))
	silence, end := io.Pipe()
	if context.AfterFunc(ctx, func() { end.CloseWithError(ctx.Err()) }); len(sent) < size {
		body = io.MultiReader(body, silence)
	}
	req, err := http.NewRequestWithContext(ctx, r.method, "https://"+v.profile.Addresses[0]+r.path, struct {
		io.Reader
		io.Closer
	}{body, silence})
	if err != nil {
		return nil, err
	}
	req.ContentLength = int64(len(r.frame(size)) + size)
	req.Header = http.Header{"Authorization": {"Bearer " + v.profile.Token}, "Content-Type": {r.contentType}}
	return by.RoundTrip(req)
}

// flood makes many calls and reads no answer. It ends when the node has begun to answer all, or has stopped.
func (v victim) flood(t *testing.T, r route, calls, size int, sent []byte) {
	ctx, cancel := context.WithCancel(v.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	by, answered := v.connect(t), make(chan struct{}, calls)
	for range calls {
		callers.Go(func() {
			_, _ = v.call(ctx, by, r, size, sent) // it may be refused or cut off
			answered <- struct{}{}
		})
	}
	for ; calls > 0; calls-- {
		select {
		case <-answered:
		case <-time.After(100 * time.Millisecond):
			calls = 0
		}
	}
	v.For(t).KeepsUnder(v.Nodes("a")[0], memoryCap)
	if _, err := v.At("a").Jobs(v.Context(), &api.JobsRequest{Limit: 1}); err != nil {
		t.Fatalf("another user gets %v", err)
	}
}

func TestNoCallFillsANodesMemory(t *testing.T) {
	v, zeros := newVictim(t), make([]byte, 20<<20)
	for _, r := range v.routes(t) {
		sound := t.Run(r.path, func(t *testing.T) {
			refusal, err := v.call(v.Context(), v.connect(t), r, 1<<30, nil)
			if err != nil {
				t.Fatalf("a request of 1 GiB that stalls: %v", err)
			}
			text, _ := io.ReadAll(refusal.Body)
			refusal.Body.Close()
			stated := regexp.MustCompile(`takes at most (\d+) bytes`).FindStringSubmatch(fmt.Sprint(string(text), refusal.Header, refusal.Trailer))
			if stated == nil {
				t.Fatalf("a request of 1 GiB gets %s %v", text, refusal.Header)
			}
			if limit, _ := strconv.Atoi(stated[1]); limit > 0 {
				v.flood(t, r, 20, limit, zeros[:min(limit-1, len(zeros))])
			}
			request, err := proto.Marshal(r.request)
			v.Must(err)
			v.flood(t, r, r.calls, len(request), request)
		})
		if !sound {
			break // the node's peak would fail the others too
		}
	}
}
