// Package s3test gives a test a real S3 server: Versity's gateway, as a process
// on loopback, behind a proxy that lets the test watch and hinder its clients.
//
// The server is built from the module in the folder gateway, and kept in the
// tree's .cache. Where its modules cannot be fetched, the test is skipped.
package s3test

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"braid/internal/lab/labtest"
	"braid/internal/source/origin"
)

// Bucket is the server's one bucket.
const Bucket = "logs"

// A Server lasts until its test ends.
type Server struct {
	// Store reaches the whole bucket by way of the proxy.
	origin.Store
	// Client goes round the proxy.
	Client *minio.Client

	proxy *httputil.ReverseProxy
	mu    sync.Mutex
	reads map[string]int
	hook  Hook
}

// A Hook stands in for the proxy. It may call pass to send the request on.
type Hook func(w http.ResponseWriter, r *http.Request, pass http.Handler)

// offline is what the go command says when it has no way to a module. Any other failure is a broken build.
var offline = regexp.MustCompile(`module lookup disabled by GOPROXY=off|Get "https?://.*(dial tcp|proxyconnect|timeout)`)

// Start returns once the bucket exists.
func Start(t testing.TB) *Server {
	t.Helper()
	program, err := labtest.Build("internal/lab/s3test/gateway", "github.com/versity/versitygw/cmd/versitygw")
	if err != nil && offline.MatchString(err.Error()) {
		t.Skipf("the S3 server to test against cannot be fetched: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
	s := &Server{Store: origin.Store{Prefix: "s3://" + Bucket, Region: "us-east-1", AccessKey: rand.Text(), SecretKey: rand.Text()}, reads: map[string]int{}}
	address := s.run(t, program)
	if s.Client, err = minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(s.AccessKey, s.SecretKey, ""), Region: s.Region}); err != nil {
		t.Fatal(err)
	}
	labtest.Eventually(t, func() error {
		if there, _ := s.Client.BucketExists(t.Context(), Bucket); there {
			return nil
		}
		return s.Client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{})
	})
	s.proxy = httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	s.proxy.ErrorLog = log.New(io.Discard, "", 0) // its clients are killed on purpose
	front := httptest.NewServer(s)
	t.Cleanup(front.Close)
	s.Endpoint = front.URL
	return s
}

// run gives the server a loopback address of its own, so that no one takes the port meanwhile.
func (s *Server) run(t testing.TB, program string) (address string) {
	var own [3]byte
	rand.Read(own[:])
	free, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+own[0]%254, own[1], 101+own[2]%150))
	if err != nil {
		t.Fatal(err)
	}
	address = free.Addr().String()
	free.Close()
	// A sidecar keeps the ETags, since not every file system has extended attributes.
	cmd := exec.CommandContext(t.Context(), program, "--quiet", "--port", address, "posix", "--sidecar", t.TempDir(), t.TempDir())
	cmd.Env = []string{"ROOT_ACCESS_KEY=" + s.AccessKey, "ROOT_SECRET_KEY=" + s.SecretKey}
	cmd.Stderr, cmd.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() }) // it is killed
	return address
}

// KeyOf is the key that a request is about, or is empty for a listing.
func KeyOf(r *http.Request) string {
	return strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, "/"+Bucket), "/")
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	hook := s.hook
	if r.Method == http.MethodGet {
		s.reads[KeyOf(r)]++
	}
	s.mu.Unlock()
	if hook == nil {
		s.proxy.ServeHTTP(w, r)
	} else {
		hook(w, r, s.proxy)
	}
}

// Reads counts the requests for an object's bytes.
func (s *Server) Reads(key string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reads[key]
}

// Intercept gives all later requests to the hook or, if it is nil, to the server again.
func (s *Server) Intercept(hook Hook) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hook = hook
}

// Stall keeps requests for a key from the server until they are released.
// Reached is closed when the first has come.
func (s *Server) Stall(t testing.TB, key string) (reached <-chan struct{}, release func()) {
	came, come := context.WithCancel(t.Context())
	held, release := context.WithCancel(t.Context())
	t.Cleanup(come)
	s.Intercept(func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		if KeyOf(r) == key {
			come()
			<-held.Done()
		}
		pass.ServeHTTP(w, r)
	})
	return came.Done(), release
}

// Put stores a local file under a key.
func (s *Server) Put(t testing.TB, key, path string) {
	t.Helper()
	if _, err := s.Client.FPutObject(t.Context(), Bucket, key, path, minio.PutObjectOptions{}); err != nil {
		t.Fatal(err)
	}
}

// Remove deletes an object.
func (s *Server) Remove(t testing.TB, key string) {
	t.Helper()
	if err := s.Client.RemoveObject(t.Context(), Bucket, key, minio.RemoveObjectOptions{}); err != nil {
		t.Fatal(err)
	}
}

// Save copies the objects below a prefix to a new folder.
func (s *Server) Save(t testing.TB, prefix string) (dir string) {
	t.Helper()
	dir = t.TempDir()
	for object := range s.Client.ListObjectsIter(t.Context(), Bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		err := object.Err
		if err == nil {
			err = s.Client.FGetObject(t.Context(), Bucket, object.Key, filepath.Join(dir, strings.TrimPrefix(object.Key, prefix)), minio.GetObjectOptions{})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

// UserEnv is what a user sets to reach the server.
func (s *Server) UserEnv() []string {
	return []string{"AWS_ENDPOINT_URL_S3=" + s.Endpoint, "AWS_REGION=" + s.Region, "AWS_ACCESS_KEY_ID=" + s.AccessKey, "AWS_SECRET_ACCESS_KEY=" + s.SecretKey}
}
