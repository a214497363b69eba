package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/internal/base/bundle"
)

// chunksAtOnce keeps the connection busy while the last chunk is synced.
const chunksAtOnce = 3

// An Environment is what Python functions can import and open.
type Environment struct {
	Name string
	// Python is the version that the packages are for, such as 3.11. Platform gives the nodes'.
	Python string
	// Packages is a folder such as `uv pip install --target` fills. It must have pyarrow.
	Packages string
	// Files has the paths of files and folders, by the names under which functions find them.
	Files map[string]string
	// Replace allows the name to have other contents already.
	Replace bool
	// Copying, if set, is told every few seconds which sites are still fetching the environment.
	Copying func(sites []string)
}

// Environments adds, lists and removes them.
type Environments struct{ Client *Client }

// List gives them by name.
func (es Environments) List(ctx context.Context) ([]*api.Environment, error) {
	res, err := ask(ctx, es.Client, api.BraidClient.Environments, &api.EnvironmentsRequest{})
	return res.GetEnvironments(), err
}

// Platform gives a node's version of Python, and its architecture as Go names it.
func (es Environments) Platform(ctx context.Context) (version, architecture string, _ error) {
	res, err := ask(ctx, es.Client, api.BraidClient.Environments, &api.EnvironmentsRequest{Platform: true})
	return res.GetPython(), res.GetArchitecture(), err
}

// Add returns once every site that can be reached has it, and at least two do. Until then its name is as it was.
func (es Environments) Add(ctx context.Context, e Environment) (*api.AddEnvironmentResponse, error) {
	spool, err := os.CreateTemp("", "braid-environment-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(spool.Name())
	defer spool.Close()
	chunks, err := e.pack(spool)
	if err != nil {
		return nil, err
	}
	begun, err := ask(ctx, es.Client, api.BraidClient.BeginEnvironment, &api.BeginEnvironmentRequest{Name: e.Name, Python: e.Python, Chunks: chunks, Replace: e.Replace})
	if err != nil {
		return nil, err
	}
	if err := es.putChunks(ctx, begun.Build, chunks, spool); err != nil {
		return nil, err
	}
	for {
		res, err := ask(ctx, es.Client, api.BraidClient.AddEnvironment, &api.AddEnvironmentRequest{Build: begun.Build, Replace: e.Replace})
		if err != nil || len(res.Copying) == 0 {
			return res, err
		} else if e.Copying != nil {
			e.Copying(res.Copying)
		}
	}
}

// pack writes the chunks one after another.
func (e Environment) pack(to io.Writer) (chunks []*api.File, _ error) {
	w := bundle.NewWriter(func(chunk []byte) error {
		sum := sha256.Sum256(chunk)
		chunks = append(chunks, &api.File{Hash: sum[:], Size: int64(len(chunk))})
		_, err := to.Write(chunk)
		return err
	})
	err := w.Add(bundle.Packages, e.Packages)
	for _, name := range slices.Sorted(maps.Keys(e.Files)) {
		if !fs.ValidPath(name) || name == "." {
			return nil, fmt.Errorf("%q cannot name a file of an environment", name)
		} else if err == nil {
			err = w.Add(bundle.Files+"/"+name, e.Files[name])
		}
	}
	return chunks, err
}

func (es Environments) putChunks(ctx context.Context, build string, chunks []*api.File, spool io.ReaderAt) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(chunksAtOnce)
	var end int64
	for i, chunk := range chunks {
		begin, head := end, &api.PutSplitRequest{Load: &api.Load{Id: build}, File: chunk, Index: int32(i)}
		end += chunk.Size
		all.Go(func() error {
			return es.Client.try(ctx, es.Client.patience, func(node api.BraidClient) error {
				_, err := putFile(ctx, node.PutEnvironmentChunk, head, io.NewSectionReader(spool, begin, chunk.Size))
				return err
			})
		})
	}
	return all.Wait()
}

// Remove is refused while a function names it, unless it is forced. Its files stay for as long as a running job or a backup needs them.
func (es Environments) Remove(ctx context.Context, name string, force bool) (*api.Environment, error) {
	all, err := es.List(ctx)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(all, func(e *api.Environment) bool { return strings.EqualFold(e.Name, name) })
	if i < 0 {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no environment %s; `braid environment list` shows those that exist", name))
	}
	_, err = ask(ctx, es.Client, api.BraidClient.RemoveEnvironment, &api.RemoveEnvironmentRequest{Name: all[i].Name, Build: all[i].Build, Force: force})
	return all[i], err
}
