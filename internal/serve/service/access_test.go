package service_test

import (
	"crypto/tls"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"braid/api"
	"braid/client"
	"braid/internal/base/pki"
	"braid/internal/ledger/core"
	"braid/internal/mesh/meshtest"
)

// The list of procedures comes from the protocol, so a new one cannot be missed.
func TestEveryProcedureNeedsItsRole(t *testing.T) {
	c := start(t, "a/0")
	reading := []string{"Jobs", "GetJob", "Status", "Watch", "Explain", "TablesRead", "GetOutput", "ReadPart", "Tables", "Catalog", "Grants", "Loads", "Keep", "Nodes", "Doctor",
		"Forecast", "History", "Environments"}
	allowed := map[string][]string{"": nil}
	for role, procedures := range map[string][]string{
		"monitor": {"Nodes", "Doctor", "Forecast"},
		"read":    reading,
		"submit":  append([]string{"Submit", "PlanRead", "SelectPart", "Cancel", "Retry", "Drop", "BeginEnvironment", "PutEnvironmentChunk", "AddEnvironment", "RemoveEnvironment"}, reading...),
		"load":    {"AnnounceLoad", "Follow", "LoadedFiles", "Forgo", "BeginLoad", "PutSplit", "ReuseSplits", "Readers", "ReadFiles", "ListSplits", "CommitLoad", "RenewLoad", "AbortLoad", "Revert", "Seal", "Attach"},
	} {
		allowed[must(c.admin("a").SetUser(c.ctx, &api.User{Name: role, Roles: []string{role}}))] = procedures
	}
	config := pki.UserTLS(c.Authority.Certificate())
	config.Certificates = []tls.Certificate{*c.Mesh("a/0").Identity().Certificate()} // a node's key is no credential here
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}}
	defer web.CloseIdleConnections()
	passes := func(procedure, token string) bool {
		req := must(http.NewRequest(http.MethodPost, "https://"+c.Member("a/0").Addr+"/braid.v1.Braid/"+procedure, strings.NewReader("not a message")))
		req.Header = http.Header{"Content-Type": {"application/proto"}, "Authorization": {"Bearer " + token}}
		res := must(web.Do(req))
		res.Body.Close()
		if res.StatusCode == http.StatusNotFound {
			t.Errorf("%s is not served", procedure)
		}
		return res.StatusCode != http.StatusUnauthorized && res.StatusCode != http.StatusForbidden
	}
	methods := api.File_braid_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		procedure := string(methods.Get(i).Name())
		for token, procedures := range allowed {
			if got, want := passes(procedure, token), slices.Contains(procedures, procedure); got != want {
				t.Errorf("%s with the rights to %v: let through = %v", procedure, procedures, got)
			}
		}
		if !passes(procedure, c.token) {
			t.Errorf("%s refuses the administrator", procedure)
		}
	}
	if passes("Tables", client.NewToken()) || passes("Tables", client.HashToken(c.token)) {
		t.Error("a made-up token, or the hash of a real one, is let through")
	}
}

// Without its misspelt or empty field, a drop would take the whole table.
func TestARequestInJSONWithAnUnknownOrEmptyFieldIsRefused(t *testing.T) {
	c := start(t, "a/0")
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: pki.UserTLS(c.Authority.Certificate()), ForceAttemptHTTP2: true}}
	defer web.CloseIdleConnections()
	for field, want := range map[string]int{
		`"partition": "depot=north"`: http.StatusNotFound, `"partitions": "depot=north"`: http.StatusBadRequest,
		`"partition": ""`: http.StatusBadRequest, `"site": null`: http.StatusBadRequest,
	} {
		body := strings.NewReader(`{"table": "scans", ` + field + `}`)
		req := must(http.NewRequest(http.MethodPost, "https://"+c.Member("a/0").Addr+api.BraidDropProcedure, body))
		req.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + c.token}}
		res := must(web.Do(req))
		res.Body.Close()
		if res.StatusCode != want {
			t.Errorf("a drop with the field %s is answered with %s, want %d", field, res.Status, want)
		}
	}
}

func TestAnEmptyPartitionDoesNotForgoThemAll(t *testing.T) {
	c := start(t, "a/0")
	if err := c.admin("a").Forgo(c.ctx, "scans", []string{""}); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("forgoing an empty partition gives %v, want a refusal", err)
	}
}

func TestRevokedTokensStopWorkingAtEveryNode(t *testing.T) {
	c := start(t, "a/0", "b/0")
	token := must(c.admin("a").SetUser(c.ctx, &api.User{Name: "ada", Roles: []string{"administer"}}))
	ada := c.connect(c.profile("b", token))
	must(ada.Tables(c.ctx))
	for _, stored := range must(core.NewCollection[map[string]any](&c.ledger.Core, "user").All(c.ctx)) {
		if stored["TokenHash"] != client.HashToken(token) || len(stored) != 4 {
			t.Errorf("the ledger holds %v, want only a name, roles, a hash and a warrant", stored)
		}
	}
	must(0, ada.RevokeUser(c.ctx, "admin"))
	for _, founder := range []*client.Client{c.admin("a"), c.admin("b")} {
		meshtest.Eventually(t, "the founder's token is refused", func() bool {
			_, err := founder.Tables(c.ctx)
			return connect.CodeOf(err) == connect.CodeUnauthenticated
		})
	}
	wantCode(t, "revoke the last administrator", ada.RevokeUser(c.ctx, "ada"), connect.CodeInvalidArgument)
	wantCode(t, "revoke nobody", ada.RevokeUser(c.ctx, "bob"), connect.CodeNotFound)
}

func TestOnlyTheOwnerOrAnAdministratorChangesAJob(t *testing.T) {
	c := start(t, "a/0")
	ada, bob := c.user("ada", "submit"), c.user("bob", "submit")
	refused := func(what string, err error) { wantCode(t, what, err, connect.CodePermissionDenied) }
	replace := func() error {
		_, err := bob.Submit(c.ctx, &api.SubmitRequest{Name: "rollup", Sql: "SELECT 2"})
		return err
	}
	drop := &api.DropRequest{Subject: &api.DropRequest_Output{Output: "rollup"}}

	c.submit(c.admin("a"), "nightly")
	_, err := bob.Submit(c.ctx, &api.SubmitRequest{Name: "nightly", Sql: "SELECT 2"})
	refused("replace an administrator's running job", err)

	c.submit(ada, "rollup")
	_, err = bob.Cancel(c.ctx, "rollup")
	refused("cancel", err)
	refused("replace a running job", replace())
	if change := must(c.admin("a").Cancel(c.ctx, "rollup")); !change.Changed {
		t.Errorf("an administrator's cancel gave %v", change)
	}
	_, err = bob.Retry(c.ctx, "rollup")
	refused("retry", err)

	c.publish(must(ada.Retry(c.ctx, "rollup")).Job, c.nodes, []byte("rows"))
	refused("replace an output", replace())
	refused("drop an output", bob.Drop(c.ctx, drop))
	refused("drop a table", bob.Drop(c.ctx, &api.DropRequest{Subject: &api.DropRequest_Table{Table: "scans"}}))
	must(0, ada.Drop(c.ctx, drop))
	refused("take the name of a dropped output", replace())
	must(0, c.admin("a").GiveName(c.ctx, "bob", "rollup"))
	if err := replace(); err != nil {
		t.Errorf("a name that was given is refused: %v", err)
	}
}

func TestALoadsRequestIsWeighedBeforeItIsDecoded(t *testing.T) {
	c := start(t, "a/0")
	_, err := c.admin("a").BeginLoad(c.ctx, &api.BeginLoadRequest{Table: "t", Sources: slices.Repeat([]*api.Source{{}}, 2_000_000)})
	if err == nil || !strings.Contains(err.Error(), "too many parts") {
		t.Errorf("got %v", err)
	}
}

func TestRequestsHaveLimits(t *testing.T) {
	c := start(t, "a/0")
	for what, test := range map[string]struct {
		req  *api.SubmitRequest
		code connect.Code
	}{
		"long SQL":           {&api.SubmitRequest{Sql: "SELECT 1" + strings.Repeat(" ", 300<<10)}, connect.CodeInvalidArgument},
		"a huge request":     {&api.SubmitRequest{Sql: "SELECT 1" + strings.Repeat(" ", 600<<10)}, connect.CodeResourceExhausted},
		"a path as a name":   {&api.SubmitRequest{Sql: "SELECT 1", Name: "../up"}, connect.CodeInvalidArgument},
		"an id as a name":    {&api.SubmitRequest{Sql: "SELECT 1", Name: "0123456789ab"}, connect.CodeInvalidArgument},
		"unknown placement":  {&api.SubmitRequest{Sql: "SELECT 1", Placement: "best"}, connect.CodeInvalidArgument},
		"SQL reading a file": {&api.SubmitRequest{Sql: "FROM read_text('/etc/passwd')"}, connect.CodeInvalidArgument},
	} {
		_, err := c.admin("a").Submit(c.ctx, test.req)
		wantCode(t, what, err, test.code)
	}
}
