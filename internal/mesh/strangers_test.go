package mesh_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"braid/internal/base/pki"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

func TestStrangersRequestsAreBoundedAndAUsersAreNot(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0")
	var held [2]atomic.Int64 // by strangers, and by users
	var ended atomic.Int64
	c.Mesh("a/0").HandlePublic("/wait", http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		whose := &held[0]
		if r.URL.RawQuery == "token" {
			mesh.Vouch(r.Context(), "ada")
			whose = &held[1]
		}
		whose.Add(1)
		defer whose.Add(-1)
		<-r.Context().Done()
	}))
	const connections, each = 20, 60
	flood := func(query string) {
		for range connections {
			transport := &http.Transport{TLSClientConfig: pki.UserTLS(c.Authority.Certificate()), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
			t.Cleanup(transport.CloseIdleConnections)
			for range each {
				go func() {
					defer ended.Add(1)
					request := check(http.NewRequestWithContext(t.Context(), "POST", "https://"+c.Member("a/0").Addr+"/wait?"+query, nil))
					if response, err := transport.RoundTrip(request); err == nil {
						response.Body.Close()
					}
				}()
			}
		}
	}
	await := func(what string, done func() bool) {
		for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				t.Fatalf("%s: strangers hold %d requests and users %d, and %d have ended", what, held[0].Load(), held[1].Load(), ended.Load())
			}
		}
	}
	flood("token")
	await("all the users' requests are taken", func() bool { return held[1].Load() == connections*each })
	flood("")
	await("some of the strangers' are ended", func() bool { return ended.Load() >= connections*each-1024 && held[0].Load() <= 1024 })
	if got := held[1].Load(); got != connections*each {
		t.Errorf("only %d of the users' requests are left", got)
	}
}

// None of these requests stays in a handler. The server holds their answers, since the caller allows it to send no byte of them.
func TestStrangersWhoTakeNoAnswersAreCutOff(t *testing.T) {
	t.Parallel()
	takeNoAnswers(t, meshtest.Start(t, "a/0"), 30, 20, func() {})
}

func TestAUserWhoTakesNoAnswersIsCutOffAndOthersAreNot(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0")
	vouched := make(chan struct{}, 10_000)
	c.Mesh("a/0").HandlePublic("/", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mesh.Vouch(r.Context(), "user"+r.URL.RawQuery)
		_, _ = io.WriteString(w, r.RemoteAddr) // the caller may have gone
		if r.URL.RawQuery == "" {
			vouched <- struct{}{}
		}
	}))
	other := &http.Client{Transport: &http.Transport{TLSClientConfig: pki.UserTLS(c.Authority.Certificate()), ForceAttemptHTTP2: true}}
	defer other.CloseIdleConnections()
	connection := func() string {
		response := check(other.Get("https://" + c.Member("a/0").Addr + "/?other"))
		defer response.Body.Close()
		return string(check(io.ReadAll(response.Body)))
	}
	before := connection()
	takeNoAnswers(t, c, 50, 41, func() { <-vouched })
	for range 4500 { // more than a user may have open
		if now := connection(); now != before {
			t.Fatalf("the other user's connection from %s was closed", before)
		}
	}
}

// takeNoAnswers begins 100 requests on each of some connections, and demands that no more than the allowed ones stay open.
func takeNoAnswers(t *testing.T, c *meshtest.Cluster, connections, allowed int, afterEach func()) {
	flood := []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x06\x04\x00\x00\x00\x00\x00" + "\x00\x04\x00\x00\x00\x00") // a window of 0
	for stream := range byte(100) {
		flood = append(flood, 0, 0, 3, 1, 5, 0, 0, 0, 2*stream+1, 0x82, 0x87, 0x84) // GET https /
	}
	config := pki.UserTLS(c.Authority.Certificate())
	config.NextProtos = []string{"h2"}
	closed := make(chan struct{}, connections)
	for range connections {
		conn := check(tls.Dial("tcp", c.Member("a/0").Addr, config))
		t.Cleanup(func() { conn.Close() })
		check(conn.Write(flood))
		go func() {
			_, _ = io.Copy(io.Discard, conn)
			closed <- struct{}{}
		}()
		afterEach()
	}
	late := time.After(30 * time.Second)
	for n := range connections - allowed {
		select {
		case <-closed:
		case <-late:
			t.Fatalf("the node holds %d answers", 100*(connections-n))
		}
	}
}

func TestTheOldestOfTooManyStrangersIsCutOff(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0")
	accept := func() (theirs, ours net.Conn) {
		theirs = check(net.Dial("tcp", c.Member("a/0").Addr))
		t.Cleanup(func() { theirs.Close() })
		check(theirs.Write([]byte{0})) // as a Postgres client begins
		return theirs, check(c.Mesh("a/0").Postgres().Accept())
	}
	user, usersEnd := accept()
	mesh.VouchFor(tls.Server(usersEnd, nil))
	oldest, _ := accept()
	for range 512 {
		accept()
	}
	check(0, oldest.SetReadDeadline(time.Now().Add(30*time.Second)))
	if _, err := oldest.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the oldest stranger got %v", err)
	}
	check(usersEnd.Write([]byte{1}))
	check(user.Read(make([]byte, 1)))
}

func TestOneStrangerCannotCrowdOutAUserWhoIsLoggingIn(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0")
	accept := func(from string) (theirs, ours net.Conn) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
		theirs = check(dialer.Dial("tcp", c.Member("a/0").Addr))
		t.Cleanup(func() { theirs.Close() })
		check(theirs.Write([]byte{0}))
		return theirs, check(c.Mesh("a/0").Postgres().Accept())
	}
	user, usersEnd := accept("127.0.0.2")
	first, _ := accept("127.0.0.1")
	for range 600 {
		accept("127.0.0.1")
	}
	check(0, first.SetReadDeadline(time.Now().Add(30*time.Second)))
	if _, err := first.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the stranger's first connection got %v", err)
	}
	_, _ = usersEnd.Write([]byte{1}) // if it fails, so does the read
	if _, err := user.Read(make([]byte, 1)); err != nil {
		t.Errorf("the user got %v", err)
	}
}
