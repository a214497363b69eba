package origin

import (
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
)

// A fakeCloud is one bucket, logs, behind the parts of Google's and Azure's protocols that braid uses. It lists two objects to a page.
type fakeCloud struct {
	mu      sync.Mutex
	objects map[string]fakeObject
	writes  int
	// hook may answer a request instead.
	hook func(w http.ResponseWriter, r *http.Request) (answered bool)
}

type fakeObject struct {
	data            []byte
	version, output string
	isFolder        bool
}

func (f *fakeCloud) intercept(hook func(http.ResponseWriter, *http.Request) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hook = hook
}

func (f *fakeCloud) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.hook == nil || !f.hook(w, r) {
		f.serve(w, r)
	}
}

func (f *fakeCloud) serve(w http.ResponseWriter, r *http.Request) {
	if _, rest, ok := strings.Cut(r.URL.Path, "/storage/v1/b/logs/o"); ok {
		f.serveGCS(w, r, strings.TrimPrefix(rest, "/"))
	} else {
		f.serveAzure(w, r, strings.TrimPrefix(r.URL.Path, "/logs/"))
	}
}

func (f *fakeCloud) store(key, output string, body io.Reader) fakeObject {
	data, _ := io.ReadAll(body)
	f.writes++
	f.objects[key] = fakeObject{data: data, version: fmt.Sprint(f.writes), output: output}
	return f.objects[key]
}

// page gives folders with their final slash.
func (f *fakeCloud) page(query url.Values, after string) (keys []string, next string) {
	for key := range f.objects {
		rest, ok := strings.CutPrefix(key, query.Get("prefix"))
		if folder, _, nested := strings.Cut(rest, "/"); nested && query.Get("delimiter") != "" {
			key = query.Get("prefix") + folder + "/"
		}
		if ok && key > after && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	if slices.Sort(keys); len(keys) > 2 {
		return keys[:2], keys[1]
	}
	return keys, ""
}

func (f *fakeCloud) serveGCS(w http.ResponseWriter, r *http.Request, key string) {
	described := func(key string) any {
		o := f.objects[key]
		return map[string]any{"name": key, "size": fmt.Sprint(len(o.data)), "generation": o.version,
			"timeCreated": "2027-01-04T00:00:00.5Z", "metadata": map[string]string{outputLabel: o.output}}
	}
	query := r.URL.Query()
	switch object, found := f.objects[key]; {
	case r.Method == http.MethodPost:
		_, params, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
		parts := multipart.NewReader(r.Body, params["boundary"])
		var head struct {
			Name     string
			Metadata map[string]string
		}
		part, _ := parts.NextPart()
		_ = json.NewDecoder(part).Decode(&head)
		if _, taken := f.objects[head.Name]; taken && query.Get("ifGenerationMatch") == "0" {
			w.WriteHeader(http.StatusPreconditionFailed)
			return
		}
		part, _ = parts.NextPart()
		f.store(head.Name, head.Metadata[outputLabel], part)
		_ = json.NewEncoder(w).Encode(described(head.Name))
	case key == "":
		keys, next := f.page(query, query.Get("pageToken"))
		var items, prefixes []any
		for _, key := range keys {
			if strings.HasSuffix(key, "/") {
				prefixes = append(prefixes, key)
			} else if !f.objects[key].isFolder {
				items = append(items, described(key))
			}
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"kind": "storage#objects", "items": items, "prefixes": prefixes, "nextPageToken": next})
	case !found:
		w.WriteHeader(http.StatusNotFound)
	case query.Has("ifGenerationMatch") && query.Get("ifGenerationMatch") != object.version:
		w.WriteHeader(http.StatusPreconditionFailed)
	case query.Get("alt") == "media":
		w.Header().Set("X-Goog-Generation", object.version)
		_, _ = w.Write(object.data)
	default:
		_ = json.NewEncoder(w).Encode(described(key))
	}
}

func (f *fakeCloud) serveAzure(w http.ResponseWriter, r *http.Request, key string) {
	switch object, found := f.objects[key]; {
	case r.URL.Query().Get("comp") == "list":
		keys, next := f.page(r.URL.Query(), r.URL.Query().Get("marker"))
		fmt.Fprint(w, "<EnumerationResults><Blobs>")
		for _, key := range keys {
			if o := f.objects[key]; strings.HasSuffix(key, "/") {
				fmt.Fprintf(w, "<BlobPrefix><Name>%s</Name></BlobPrefix>", key)
			} else {
				fmt.Fprintf(w, "<Blob><Name>%s</Name><Properties><Last-Modified>Mon, 04 Jan 2027 00:00:00 GMT</Last-Modified><Etag>%s</Etag>"+
					"<Content-Length>%d</Content-Length></Properties><Metadata><hdi_isfolder>%t</hdi_isfolder></Metadata></Blob>", key, o.version, len(o.data), o.isFolder)
			}
		}
		fmt.Fprintf(w, "</Blobs><NextMarker>%s</NextMarker></EnumerationResults>", next)
	case r.Method == http.MethodPut && found && r.Header.Get("If-None-Match") == "*":
		w.WriteHeader(http.StatusConflict)
	case r.Method == http.MethodPut:
		w.Header().Set("Etag", `"`+f.store(key, r.Header.Get("X-Ms-Meta-"+outputLabel), r.Body).version+`"`)
		w.WriteHeader(http.StatusCreated)
	case !found:
		w.WriteHeader(http.StatusNotFound)
	case r.Header.Get("If-Match") != "" && r.Header.Get("If-Match") != `"`+object.version+`"`:
		w.WriteHeader(http.StatusPreconditionFailed)
	default:
		w.Header().Set("Etag", `"`+object.version+`"`)
		w.Header().Set("X-Ms-Meta-"+outputLabel, object.output)
		w.Header().Set("Content-Length", fmt.Sprint(len(object.data)))
		_, _ = w.Write(object.data)
	}
}
