package store

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

const filesPath = "/store/v1/"

// Error classes cross the wire as these statuses.
var statuses = map[error]int{
	ErrMissing: http.StatusGone,
	ErrCorrupt: http.StatusUnprocessableEntity,
	ErrFull:    http.StatusInsufficientStorage,
}

// Serve lets any node read the store's files, and nodes of its site add to them.
func Serve(m *mesh.Mesh, s *Store) {
	m.Handle("GET "+filesPath+"{hash}", handler(s.serveRead))
	m.Handle("PUT "+filesPath+"{hash}", handler(func(_ http.ResponseWriter, r *http.Request) error {
		if caller := mesh.Caller(r.Context()); caller.Site() != m.Self().Site() {
			return fmt.Errorf("%s may push files only inside its own site", caller)
		}
		return s.servePush(r)
	}))
	serveExcerpts(m, s)
	serveVouch(m, s)
	serveSound(m, s)
	serveSurplus(m, s)
}

type handler func(http.ResponseWriter, *http.Request) error

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	err := h(w, r)
	if err == nil {
		return
	}
	status := http.StatusInternalServerError
	for class, code := range statuses {
		if errors.Is(err, class) {
			status = code
		}
	}
	http.Error(w, err.Error(), status)
}

// refusal is the error that a handler's response stands for.
func refusal(res *http.Response) error {
	for class, code := range statuses {
		if res.StatusCode == code {
			return class
		}
	}
	text, _ := io.ReadAll(io.LimitReader(res.Body, 1<<10))
	return fmt.Errorf("%s: %s", res.Status, strings.TrimSpace(string(text)))
}

func (s *Store) serveRead(w http.ResponseWriter, r *http.Request) error {
	hash, err := piece.ParseHash(r.PathValue("hash"))
	if err != nil {
		return err
	}
	f, err := s.Open(hash)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	offset, err := strconv.ParseInt(r.URL.Query().Get("offset"), 10, 64)
	if err != nil || offset < 0 || offset > info.Size() {
		return fmt.Errorf("a file of %d bytes has no offset %q", info.Size(), r.URL.Query().Get("offset"))
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatInt(info.Size()-offset, 10))
	// If this fails the body falls short of its length, which the reader notices.
	_, _ = copyBytes(w, io.NewSectionReader(f, offset, info.Size()-offset))
	return nil
}

func (s *Store) servePush(r *http.Request) error {
	hash, err := piece.ParseHash(r.PathValue("hash"))
	if err != nil {
		return err
	}
	query := r.URL.Query()
	h := Hold{Owner: piece.Owner(query.Get("owner")), Durable: query.Get("durable") == "true"}
	h.File = piece.File{Hash: hash, Size: r.ContentLength}
	if err := h.Check(); err != nil {
		return err
	}
	return s.Put(h, r.Body)
}

func fileURL(m *mesh.Mesh, node piece.Node, hash piece.Hash, query url.Values) string {
	return m.URL(node) + filesPath + hash.String() + "?" + query.Encode()
}
