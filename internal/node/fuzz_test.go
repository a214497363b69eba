package node_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/fxamacker/cbor/v2"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/dynamicpb"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/kernel"
	"braid/internal/kernel/duck"
	"braid/internal/lab/tier"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/node"
	"braid/internal/run/load"
)

func TestMain(m *testing.M) {
	kernel.RunChildIfAsked()
	voter.RunChildIfAsked()
	os.Exit(m.Run())
}

func ok[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Each fuzzing process has its own node, so inputs have stand-ins of the right length for its secrets and ids.
var (
	aJob, aLoad = strings.Repeat("J", 12), strings.Repeat("L", 40)
	aToken      = strings.Repeat("T", len(client.NewToken()))
	anInvite    = strings.Repeat("I", len(pki.Token{Expires: time.Now()}.String()))
	aHash       = strings.Repeat("h", len(piece.Hash{}))
)

// A target is a whole node in the test's process, where the fuzzer sees what it reaches.
type target struct {
	profile  client.Profile
	user     *http.Client
	peer     *mesh.Mesh
	standIns *strings.Replacer
	panicked atomic.Pointer[string]
}

// Write takes the node's log, where net/http tells of the panics that it recovers.
func (n *target) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("panic serving")) {
		n.panicked.Store(new(strings.ReplaceAll(string(line), `\n`, "\n")))
	}
	return len(line), nil
}

func startTarget(f *testing.F) *target {
	n, ctx, dir := &target{}, f.Context(), f.TempDir()
	old := slog.Default()
	slog.SetDefault(slog.New(slog.NewTextHandler(n, nil)))
	free := ok(net.Listen("tcp", "127.0.0.1:0"))
	free.Close()
	self := node.Peer{Name: "a/0", Address: free.Addr().String()}
	invite := ok(node.Init(dir+"/node.yaml", node.Config{Peer: self, Data: dir + "/data", Slots: 1}, dir+"/admin.yaml"))
	ended := make(chan error)
	go func() { ended <- node.Run(ctx, ok(node.ReadConfig(dir+"/node.yaml"))) }()
	f.Cleanup(func() {
		if err := <-ended; err != nil {
			f.Error(err)
		}
		slog.SetDefault(old)
	})

	n.profile = ok(client.ReadProfile(dir + "/admin.yaml"))
	admin, pool := ok(client.New(n.profile, client.Options{})), kernel.NewPool(kernel.Config{Slots: 1, Dir: dir + "/kernel"})
	defer admin.Close()
	defer pool.Close()
	ok(0, os.WriteFile(dir+"/rows.csv", []byte("k\n1\n2\n"), 0o600))
	ok(load.Files(ctx, admin, pool, load.Spec{Table: "t", Paths: []string{dir + "/rows.csv"}}))
	job := ok(admin.Wait(ctx, ok(admin.Submit(ctx, &api.SubmitRequest{Sql: "SELECT k, count(*) FROM t GROUP BY k"})).Id, nil))

	authority := ok(pki.LoadAuthority(dir))
	n.user = &http.Client{Transport: &http.Transport{TLSClientConfig: pki.UserTLS(authority.Certificate())}}
	direct := api.NewBraidClient(api.WithVersion(n.user), "https://"+self.Address)
	signed, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+n.profile.Token)
	open := ok(direct.BeginLoad(signed, &api.BeginLoadRequest{Table: "u", Site: "a", Sources: []*api.Source{{Id: make([]byte, len(piece.ID{}))}}}))
	n.standIns = strings.NewReplacer(aJob, job.Id, aLoad, open.Load.Id, aToken, n.profile.Token, anInvite, invite.String())
	port := ok(net.Listen("tcp", "127.0.0.1:0"))
	n.peer = ok(mesh.Start(mesh.Config{
		Identity: ok(authority.Issue("a/1")), Self: mesh.Member{Node: "a/1", Addr: port.Addr().String()}, Listener: port, DuckDB: duck.Version(),
		Peers: []mesh.Member{{Node: self.Name, Addr: self.Address}},
	}))
	f.Cleanup(func() { n.peer.Close() })
	return n
}

// A door takes some bytes to one of a node's decoders.
type door struct {
	seed  []byte
	enter func(ctx context.Context, n *target, input []byte) error
}

// FuzzDoors sends a running node whatever an administrator or another node might. It may refuse, but not panic.
func FuzzDoors(f *testing.F) {
	tier.Slow(f)
	n := startTarget(f)
	doors := append(append(procedures(), calls()...), otherDoors()...)
	for i, d := range doors {
		// A seed that stops at the door would leave the fuzzer nowhere to start.
		if err := d.enter(f.Context(), n, []byte(n.standIns.Replace(string(d.seed)))); err != nil {
			f.Fatalf("seed %d, %q: %v", i, d.seed, err)
		}
		f.Add(uint8(i), d.seed)
	}
	f.Fuzz(func(t *testing.T, i uint8, input []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_ = doors[int(i)%len(doors)].enter(ctx, n, []byte(n.standIns.Replace(string(input))))
		if trace := n.panicked.Swap(nil); trace != nil {
			t.Fatal(*trace)
		}
	})
}

// send returns an error if the request was not understood.
func (n *target) send(ctx context.Context, by *http.Client, method, url, kind string, body []byte) error {
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header = http.Header{"Content-Type": {"application/" + kind}, "Authorization": {"Bearer " + n.profile.Token}}
	res, err := by.Do(req)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	answer, err := io.ReadAll(res.Body)
	if bytes.Contains(answer, []byte("unmarshal")) || bytes.HasPrefix(answer, []byte("404 page")) || res.StatusCode == http.StatusUnauthorized || res.StatusCode == http.StatusUnsupportedMediaType {
		return fmt.Errorf("%s: %s", res.Status, answer)
	}
	return err
}

// procedures come from the protocol, so a new one cannot be missed.
func procedures() (doors []door) {
	job, load := `job:"`+aJob+`" `, `id:"`+aLoad+`" table:"u" site:"a"`
	file, source := `file{hash:"`+aHash+`" size:1} `, `sources{id:"`+aHash[:len(piece.ID{})]+`" partition:"day=1"} `
	seeds := map[string]string{
		"SubmitRequest":     `name:"n" sql:"FROM t, o" priority:1 deadline{seconds:1} placement:"hash" inputs{key:"o" value:"` + aJob + `"}`,
		"JobRequest":        job,
		"JobsRequest":       `limit:1`,
		"WatchRequest":      job + `progress:true`,
		"ChangeRequest":     job + `attempt:"job-1-1-x"`,
		"ExplainRequest":    job,
		"ReadPartRequest":   job + `index:1 offset:1`,
		"DeclareRequest":    `table:"v" sites:"a" seal_by:"day"`,
		"RetainRequest":     `table:"v" days:30 drop_now:true`,
		"SealRequest":       `table:"v" site:"a" partition:"day=1"`,
		"DropRequest":       `table:"v" partition:"day=1" version:2`,
		"LoadsRequest":      `table:"t" site:"a" lost:true`,
		"RevertRequest":     `table:"t" site:"a" load:"load-0-0"`,
		"AttachRequest":     `table:"w" site:"a" location:"s3://bucket/x" types{key:"k" value:"INT"} ticket:1`,
		"DetachRequest":     `table:"t" site:"a" version:1`,
		"BeginLoadRequest":  `table:"t" site:"a" ` + source,
		"PutSplitRequest":   `load{` + load + `} index:1 data:"x" ` + file,
		"CommitLoadRequest": `load{` + load + `} columns{name:"k" type:"INT"} splits{rows:1 stats{column:"k" min:"1"} ` + file + `}`,
		"ListSplitsRequest": `load{` + load + `} columns{name:"k" type:"INT"} splits{rows:1 stats{column:"k" min:"1"} ` + file + `}`,
		"Load":              load,
		"AbortLoadRequest":  `load{id:"load-0-0" table:"u" site:"a"}`,
		"Policy":            `outputs{seconds:99999} history{seconds:999999}`,
		"SetUserRequest":    `user{name:"ada" roles:"load" site:"a"} token_hash:"` + client.HashToken("") + `"`,
		"RevokeUserRequest": `name:"ada"`,
		"InviteRequest":     `site:"b" valid{seconds:1}`,
		"DrainRequest":      `name:"z" heir:"y"`,
		"RemoveRequest":     `name:"z" force:true`,
	}
	methods := api.File_braid_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		method, kind := methods.Get(i), "proto"
		request := dynamicpb.NewMessage(method.Input())
		ok(0, prototext.Unmarshal([]byte(seeds[string(method.Input().Name())]), request))
		seed := ok(proto.MarshalOptions{Deterministic: true}.Marshal(request))
		if method.IsStreamingClient() || method.IsStreamingServer() {
			kind, seed = "connect+proto", append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(seed))), seed...)
		}
		doors = append(doors, door{seed, func(ctx context.Context, n *target, input []byte) error {
			return n.send(ctx, n.user, "POST", fmt.Sprint("https://", n.profile.Addresses[0], "/braid.v1.Braid/", method.Name()), kind, input)
		}})
	}
	return doors
}

func application() []byte {
	key := ok(ok(pki.NewKey()).PublicKey.Bytes())
	return ok(mesh.Codec{}.Marshal(fields{"Token": anInvite, "Member": mesh.Member{Node: "a/9", Addr: "127.0.0.1:1"}, "Key": key}))
}

// calls are those between nodes that take anything. An invitation to the ledger is left
// to package voter, since a well-formed one would empty the ledger under all other doors.
func calls() (doors []door) {
	file := piece.File{Hash: piece.Hash([]byte(aHash)), Size: 1}
	hold := fields{"Owner": aLoad, "Hash": file.Hash, "Size": 1, "Durable": true}
	for _, call := range []struct {
		method  string
		request any
	}{
		{"mesh.Who", fields{"From": "a/1"}},
		{"ledger.greet", fields{"Seat": 1, "Mark": 1, "Edition": 1}},
		{"membership.Admit", cbor.RawMessage(application())},
		{"membership.Renew", ok(pki.NewAuthority()).Certificate().Raw},
		{"membership.Invite", fields{"Token": aToken, "For": fields{"Site": "b", "Valid": 1}}},
		{"membership.Warrant", fields{"Token": aToken, "For": file.Hash}},
		{"membership.Inherit", fields{"From": aLoad, "To": aLoad}},
		{"driver.Ask", fields{"Job": aJob, "WithGroups": true}},
		{"survey.Run", aJob},
		{"site.Locate", struct{ Files []piece.Hash }{[]piece.Hash{file.Hash}}},
		{"keep.Renew", []string{aLoad}},
		{"store.Offered", aLoad},
		{"lists.Manifest", fields{"Attempt": "job-0123456789ab-1-x", "Data": []byte("x")}},
		{"keep.Report", fields{"Known": 1}},
		{"keep.Confirm", fields{"Owner": "job-0123456789ab-1-x", "Files": []piece.File{file}}},
		{"attach.List", fields{"Table": "w", "Ticket": 1, "New": fields{"Site": "a", "Location": "/x", "Types": fields{"k": "INT"}}}},
		{"attach.Read", fields{"Load": aLoad, "Files": []fields{{"Name": "/x/y.csv"}}, "Columns": []piece.Column{{Name: "k", Type: "INT"}}}},
		{"attach.Hold", []fields{hold}},
	} {
		doors = append(doors, door{ok(mesh.Codec{}.Marshal(call.request)), func(ctx context.Context, n *target, input []byte) error {
			return n.send(ctx, n.peer.Client(), "POST", n.peer.URL("a/0")+"/call/"+call.method, "cbor", input)
		}})
	}
	return doors
}

func otherDoors() []door {
	var session []byte
	for _, message := range []pgproto3.FrontendMessage{
		&pgproto3.Query{String: "BEGIN; SET a = 1; SHOW server_version"},
		&pgproto3.Parse{Name: "s", Query: "SELECT $1::INT", ParameterOIDs: []uint32{23}},
		&pgproto3.Describe{ObjectType: 'S', Name: "s"},
		&pgproto3.Bind{PreparedStatement: "s", ParameterFormatCodes: []int16{1}, Parameters: [][]byte{{0, 0, 0, 1}}, ResultFormatCodes: []int16{1}},
		&pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Close{ObjectType: 'S', Name: "s"}, &pgproto3.Sync{}, &pgproto3.Terminate{},
	} {
		session = ok(message.Encode(session))
	}
	store := func(method string) func(context.Context, *target, []byte) error {
		return func(ctx context.Context, n *target, path []byte) error {
			return n.send(ctx, n.peer.Client(), method, n.peer.URL("a/0")+"/store/v1/"+string(path), "octet-stream", []byte("x"))
		}
	}
	return []door{
		{[]byte(client.HashToken("x") + "?durable=true&owner=" + aLoad), store("PUT")},
		{[]byte(client.HashToken("x") + "?offset=0"), store("GET")},
		{[]byte("job.json?id=" + aJob), func(ctx context.Context, n *target, path []byte) error {
			return n.send(ctx, n.user, "GET", "https://"+n.profile.Addresses[0]+"/dashboard/"+string(path), "json", nil)
		}},
		{application(), func(ctx context.Context, n *target, input []byte) error {
			return n.send(ctx, n.user, "POST", "https://"+n.profile.Addresses[0]+"/braid.v1.Membership/Join", "cbor", input)
		}},
		{session, speakPostgres},
	}
}

func speakPostgres(ctx context.Context, n *target, input []byte) error {
	session, err := pgconn.Connect(ctx, fmt.Sprintf("postgres://admin:%s@%s?sslmode=require", n.profile.Token, n.profile.Addresses[0]))
	if err != nil {
		return err
	}
	conn := session.Conn()
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_, err = conn.Write(input)
	_, _ = io.Copy(io.Discard, conn)
	return err
}

// FuzzFolders damages one file of a node's folders. Its reader may refuse it, but not panic.
func FuzzFolders(f *testing.F) {
	dir := f.TempDir()
	c := node.Config{Peer: node.Peer{Name: "a/0", Address: "127.0.0.1:1"}, Data: dir + "/data"}
	ok(node.Init(dir+"/node.yaml", c, dir+"/admin.yaml"))
	ok(c.ClaimData()).Close()
	identity := func() error { _, err := pki.LoadIdentity(dir); return err }
	files := []struct {
		name string
		read func() error
	}{
		{"node.crt", identity}, {"node.key", identity}, {"authority.crt", identity},
		{"authority.key", func() error { _, err := pki.LoadAuthority(dir); return err }},
		{"data/label.yaml", func() error {
			lock, err := c.ClaimData()
			if err != nil {
				return err
			}
			return lock.Close()
		}},
		{"admin.yaml", func() error {
			profile, err := client.ReadProfile(dir + "/admin.yaml")
			_, badProfile := client.New(profile, client.Options{})
			return errors.Join(err, badProfile)
		}},
	}
	for i, file := range files {
		ok(0, file.read())
		f.Add(uint8(i), ok(os.ReadFile(filepath.Join(dir, file.name))))
	}
	f.Fuzz(func(t *testing.T, i uint8, damaged []byte) {
		file := files[int(i)%len(files)]
		path := filepath.Join(dir, file.name)
		defer os.WriteFile(path, ok(os.ReadFile(path)), 0o600)
		ok(0, os.WriteFile(path, damaged, 0o600))
		_ = file.read()
	})
}
