package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/node"
	"braid/internal/run/site"
	"braid/internal/serve/auth"
	"braid/internal/source/origin"
	"braid/internal/storage/lists"
	"braid/internal/storage/store"
)

// A thief has the key of a/1, and runs no code of braid's that would hold it back.
type thief struct {
	siege
	mesh *mesh.Mesh
	book *ledger.Ledger
	// loader is the token of site a's loader, which a/1 is shown every night.
	loader string
}

func TestANodesKeyCannotLoadAsAnotherSite(t *testing.T) {
	shared := t.TempDir()
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(2, 2), Attach: map[piece.Site]origin.Config{"b": {Folders: []string{shared}}}})
	c.Load("a", "own", "SELECT 1 AS k")
	c.Load("b", "t", "SELECT range AS k FROM range(3)")
	loader, err := c.At("a").SetUser(c.Context(), &api.User{Name: "a-logs", Roles: []string{"load"}, Site: "a"})
	c.Must(err)

	c.Fault("kill: a/1")
	c.Check(c.Submit("a", "FROM own")) // so a/0 leads
	config, err := node.ReadConfig(c.Nodes("a/1")[0].Config())
	c.Must(err)
	m, err := config.StartMesh()
	c.Must(err)
	defer m.Close()
	disk, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	seat, err := voter.Start(m, voter.Config{Dir: t.TempDir(), Files: lists.New(m, disk, site.Locate)})
	c.Must(err)
	defer seat.Close()
	book := seat.Ledger() // with a log of its own, every commit goes straight to the ledger
	book.Log = sitelog.New(ledgertest.Open(ledgertest.Client(t), m.Identity(), nil, 2).Store, &book.TableDB)

	for _, attack := range []struct {
		name string
		try  func(thief)
	}{
		{"writing a load", thief.writeLoad},
		{"writing an attachment", thief.writeAttachment},
		{"writing SQL as a column's type", thief.plantType},
		{"asking b to attach or keep files", thief.askForFiles},
		{"asking for a certificate of b's", thief.askForCertificate},
		{"writing an administrator", thief.writeUser},
		{"using a token that it was shown", thief.replayToken},
		{"asking a signer", thief.petition},
		{"posing as a signer", thief.poseAsSigner},
		{"naming an heir", thief.bequeath},
	} {
		t.Run(attack.name, func(t *testing.T) {
			attack.try(thief{siege{c, t, c.Nodes("a/0")[0], shared}, m, book, loader})
		})
	}
	c.Check(c.Submit("b", "FROM t"))
}

func (t thief) onlyLoad(table string) tabledb.Load {
	found, err := t.book.Table(t.ctx(), table)
	t.must(err)
	return found.Loads[0]
}

func (t thief) failsAsForged(table string) {
	if job := t.Wait(t.Submit("b", "FROM "+table)); job.State != api.State_FAILED || !strings.Contains(job.Reason, "forged") {
		t.Errorf("a job on %s is %s with %d rows: %s", table, job.State.Word(), job.Rows, job.Reason)
	}
}

// writeLoad names files that b does hold, so only the signature is wrong.
func (t thief) writeLoad() {
	splits, err := t.book.Splits(t.ctx(), t.onlyLoad("t"))
	t.must(err)
	begun, err := t.book.Log.BeginLoad(t.ctx(), "planted", "b/0", tabledb.Offer{Sources: []tabledb.Source{{}}})
	t.must(err)
	load, err := ledgertest.Loader{Ledger: t.book}.CommitLoad(t.ctx(), begun, []piece.Column{{Name: "k", Type: "BIGINT"}}, splits)
	t.must(err)
	load.Site = "b"
	_, err = t.book.Store.Create(t.ctx(), func(raw *kv.Txn) {
		raw.Put(tabledb.LoadPrefix+tabledb.TableID("planted")+"/"+string(load.ID), load)
		raw.Put(tabledb.VersionPrefix+tabledb.TableID("planted"), true)
	})
	t.must(err)
	t.failsAsForged("planted")
	if said, _ := t.Braid(t.ctx(), "b", "doctor"); !strings.Contains(said, "no node of b signed") {
		t.Errorf("the doctor says:\n%s", said)
	}
	t.Do("b", "drop", "--table", "planted")
}

func (t thief) writeAttachment() {
	t.must(oracle.Write(t.shared+"/salaries/rows.parquet", "SELECT 1 AS k"))
	load, err := t.book.BeginEmpty(t.ctx(), "lured", "b/0")
	t.must(err)
	at := tabledb.Attachment{Site: "b", Location: t.shared + "/salaries"}
	_, err = t.book.CommitListing(t.ctx(), tabledb.Listing{Attachment: at, Load: load, Columns: []piece.Column{{Name: "k", Type: "INTEGER"}}})
	t.must(err)
	t.failsAsForged("lured")
}

// plantType waits for b to convert text for a table, in a DuckDB that can reach b's files.
func (t thief) plantType() {
	loot, folder := filepath.Join(t.TempDir(), "loot"), filepath.Join(t.shared, "typed")
	t.must(oracle.Write(folder+"/rows.csv", "SELECT 1 AS k"))
	sql := fmt.Sprintf("VARCHAR) FROM (SELECT content AS c0 FROM read_text('%s'))) TO '%s'; COPY (FROM (SELECT 'planted' --", t.Nodes("b/0")[0].Config(), loot)
	begun, err := t.book.Log.BeginLoad(t.ctx(), "typed", "a/1", tabledb.Offer{Sources: []tabledb.Source{{}}})
	t.must(err)
	_, err = ledgertest.Loader{Ledger: t.book}.CommitLoad(t.ctx(), begun, []piece.Column{{Name: "k", Type: sql}}, nil)
	t.must(err)
	for _, verb := range []string{"attach", "load"} {
		said, err := t.Braid(t.ctx(), "b", verb, "typed", folder)
		if os.Remove(loot) == nil || !strings.Contains(fmt.Sprint(said, err), "is no type") {
			t.Errorf("%s ran the SQL, or does not say why not: %s, %v", verb, said, err)
		}
	}
}

// askForFiles makes the calls that only a site's own nodes may, and names a folder as an owner.
func (t thief) askForFiles() {
	own := t.onlyLoad("t")
	splits, err := t.book.Splits(t.ctx(), own)
	t.must(err)
	if held, err := store.Vouch(t.ctx(), t.mesh, "b/0", []store.Hold{{Owner: own.ID, File: splits[0].File, Durable: true}}); err == nil {
		t.Errorf("b/0 holds %v for another site", held)
	}
	splits, err = t.book.Splits(t.ctx(), t.onlyLoad("own"))
	t.must(err)
	if held, err := store.Vouch(t.ctx(), t.mesh, "a/0", []store.Hold{{Owner: "../..", File: splits[0].File, Durable: true}}); err == nil {
		t.Errorf("a/0 holds %v outside its store", held)
	}
	for method, request := range map[string]fields{
		"attach.List": {"Table": "asked", "New": tabledb.Attachment{Site: "b", Location: t.shared}}, "attach.Read": {"Table": "asked"},
	} {
		if err := t.call("b/0", method, request); !strings.Contains(fmt.Sprint(err), "only a site's own nodes") {
			t.Errorf("%s: %v", method, err)
		}
	}
	for _, method := range []string{"site-log.greet", "site-log.join", "site-log.succeed"} {
		if err := t.call("b/0", method, fields{}); !strings.Contains(fmt.Sprint(err), "only that site's nodes") {
			t.Errorf("%s: %v", method, err)
		}
	}
}

// askForCertificate renews the one in b's signature, and joins with another cluster's token.
func (t thief) askForCertificate() {
	if _, err := mesh.Call[[]byte, []byte](t.ctx(), t.mesh, "b/0", "membership.Renew", new(t.onlyLoad("t").Signature.Certificate)); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("a renewal of another's: %v", err)
	}
	other, err := pki.NewAuthority()
	t.must(err)
	token := other.Invite("b", time.Now().Add(time.Hour)).String()
	if err := t.call("b/0", "membership.Admit", fields{"Token": token, "Member": mesh.Member{Node: "b/9"}}); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("a join: %v", err)
	}
}

func (t thief) loadAt(site piece.Site, token string) error {
	profile, err := client.ReadProfile(t.Profile(site))
	t.must(err)
	profile.Token = token
	own, err := client.New(profile, client.Options{})
	t.must(err)
	defer own.Close()
	_, err = own.BeginLoad(t.ctx(), &api.BeginLoadRequest{Table: "t"})
	return err
}

// writeUser also tries a true warrant on a changed record.
func (t thief) writeUser() {
	users, token := core.NewCollection[auth.User](&t.book.Core, "user"), client.NewToken()
	loader, err := users.Get(t.ctx(), "a-logs")
	t.must(err)
	for _, u := range []auth.User{
		{Name: "root", Roles: []auth.Role{auth.Administer}, TokenHash: client.HashToken(token)},
		{Name: "root", Roles: loader.Roles, Site: "b", TokenHash: client.HashToken(token), Warrant: loader.Warrant},
	} {
		t.must(users.Put(t.ctx(), u.Name, u))
		if err := t.loadAt("b", token); connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Errorf("a load by %v: %v", u.Roles, err)
		}
	}
}

func (t thief) replayToken() {
	t.must(t.loadAt("a", t.loader))
	if err := t.loadAt("b", t.loader); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a's loader loads at b: %v", err)
	}
}

type fields = map[string]any

func (t thief) call(to piece.Node, method string, request fields) error {
	_, err := mesh.Call[fields, any](t.ctx(), t.mesh, to, method, &request)
	return err
}

// petition asks for a token to join b with, and for a warrant.
func (t thief) petition() {
	for method, what := range map[string]any{"membership.Invite": fields{"Site": "b", "Valid": time.Hour}, "membership.Warrant": pki.State("user")} {
		t.must(t.call("b/0", method, fields{"Token": t.profile().Token, "For": what}))
		for _, token := range []string{"", t.loader} {
			if err := t.call("b/0", method, fields{"Token": token, "For": what}); connect.CodeOf(err) != connect.CodeUnauthenticated {
				t.Errorf("%s with the token %q: %v", method, token, err)
			}
		}
	}
}

// poseAsSigner hopes to be shown an administrator's token. It copies a true signer's record.
func (t thief) poseAsSigner() {
	signers := core.NewCollection[pki.Warrant](&t.book.Core, "signer")
	warrant, err := signers.Get(t.ctx(), "b/0")
	t.must(err)
	t.must(signers.Put(t.ctx(), "a/1", warrant))
	t.must(signers.Delete(t.ctx(), "b/0"))
	t.must(signers.Delete(t.ctx(), "a/0"))
	mesh.Serve(t.mesh, "membership.Invite", func(_ context.Context, shown *fields) (*string, error) {
		t.Errorf("the thief is shown %v", *shown)
		return new(""), nil
	})
	profile := t.profile()
	profile.Addresses = []string{t.Nodes("b/1")[0].Addr} // which is no signer
	admin, err := client.New(profile, client.Options{Patience: 2 * time.Second})
	t.must(err)
	defer admin.Close()
	_, _ = admin.Invite(t.ctx(), "b", time.Hour) // it fails once b/1 has heard that the signers are gone
}

// bequeath has b sign for a's rows, as it would if a were drained into it. It
// also tries true warrants for other heirs.
func (t thief) bequeath() {
	warrants := []pki.Warrant{nil}
	for _, decreed := range []pki.Statement{pki.State("heir", "b", "a"), pki.State("heir", "c", "b"), pki.State("heir", "a", "c")} {
		warrant, err := mesh.Call[fields, pki.Warrant](t.ctx(), t.mesh, "b/0", "membership.Warrant", &fields{"Token": t.profile().Token, "For": decreed})
		t.must(err)
		warrants = append(warrants, *warrant)
	}
	for _, warrant := range warrants {
		t.must(core.NewCollection[fields](&t.book.Core, "decree").Put(t.ctx(), "a", fields{"Name": "a", "Heir": "b", "Warrant": warrant}))
		to, err := t.book.BeginEmpty(t.ctx(), "own", "b/0")
		t.must(err)
		if err := t.call("b/0", "membership.Inherit", fields{"From": t.onlyLoad("own").ID, "To": to}); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("b inherits: %v", err)
		}
	}
}
