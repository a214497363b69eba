package service_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"braid/api"
	"braid/internal/base/pki"
)

// ofVersion calls a/0 as the administrator, with a Go client that names a version, or none.
func (c *cluster) ofVersion(version string) (context.Context, api.BraidClient) {
	transport := &http.Transport{TLSClientConfig: pki.UserTLS(c.Authority.Certificate()), ForceAttemptHTTP2: true}
	c.t.Cleanup(transport.CloseIdleConnections)
	ctx, call := connect.NewClientContext(c.ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+c.token)
	if version != "" {
		call.RequestHeader().Set(api.VersionHeader, version)
	}
	return ctx, api.NewBraidClient(&http.Client{Transport: transport}, "https://"+c.Member("a/0").Addr)
}

func startWithTable(t *testing.T) *cluster {
	c := start(t, "a/0")
	ctx, node := c.direct("a/0")
	must(node.Declare(ctx, &api.DeclareRequest{Table: "t", Sites: []string{"a"}}))
	return c
}

func wantMismatch(t *testing.T, what string, err error) {
	t.Helper()
	if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), "a/0 runs wire version "+api.Version) {
		t.Errorf("%s: got %v, want a refusal that names the node's version", what, err)
	}
}

func (c *cluster) wantOwed(table string, partitions ...string) {
	c.t.Helper()
	c.owing()
	if failures := must(c.ledger.Table(c.ctx, table)).Failures("a"); len(failures) != 1 || !slices.Equal(failures[0].Partitions, partitions) {
		c.t.Errorf("the failed loads are %v, want one into %q", failures, partitions)
	}
}

func TestAClientOfAnotherVersionIsRefusedByNameAndItsLoadHoldsJobs(t *testing.T) {
	for _, version := range []string{"", "1" + api.Version} {
		t.Run("version "+version, func(t *testing.T) {
			c := startWithTable(t)
			ctx, node := c.ofVersion(version)
			_, err := node.Submit(ctx, &api.SubmitRequest{Sql: "SELECT 1"})
			wantMismatch(t, "a submission", err)
			jobs := must(node.Jobs(ctx, &api.JobsRequest{}))
			jobs.Receive()
			wantMismatch(t, "a stream", jobs.Err())
			must(node.Nodes(ctx, &api.NodesRequest{}))

			notice := &api.AnnounceLoadRequest{Table: "t", Site: "a"}
			notice.Command = &api.LoadCommand{Id: must(node.AnnounceLoad(ctx, notice)).Id}
			notice.Found = []*api.FoundPartition{{Name: "day=1"}}
			must(node.AnnounceLoad(ctx, notice))
			_, err = node.BeginLoad(ctx, &api.BeginLoadRequest{Table: "t", Site: "a", Command: notice.Command})
			wantMismatch(t, "a load", err)
			notice.Stage = api.LoadStage_LOADED
			_, err = node.AnnounceLoad(ctx, notice)
			wantMismatch(t, "a report of success", err)
			notice.Stage = api.LoadStage_GAVE_UP
			must(node.AnnounceLoad(ctx, notice))
			c.wantOwed("t", "day=1")
		})
	}
}

func TestAnAnnouncementThatIsNotUnderstoodHoldsEveryJobOnItsTable(t *testing.T) {
	c := startWithTable(t)
	ctx, node := c.ofVersion("")
	notice := &api.AnnounceLoadRequest{Table: "t", Site: "a"}
	notice.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 3, protowire.BytesType), "day=1")) // as wire version 5 names a partition
	_, err := node.AnnounceLoad(ctx, notice)
	wantMismatch(t, "the announcement", err)
	c.wantOwed("t", "")
	must(0, c.admin("a").Forgo(c.ctx, "t", nil, ""))
	if table, _ := c.ledger.Table(c.ctx, "t"); len(table.Failures("a")) > 0 {
		t.Errorf("after the remedy the failed loads are %v", table.Failures("a"))
	}
}
