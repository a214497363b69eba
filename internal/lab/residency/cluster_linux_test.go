package residency

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
	"braid/internal/lab/scenario"
	"braid/internal/source/origin"
)

const region = "a,b,c"

var outside = []piece.Site{"d", "e"}

// A world is five sites, of which the last two are watched.
type world struct {
	*labtest.Cluster
	t      *testing.T
	watch  *watch
	shared string // a folder that site a may attach
	// input is what has been loaded or attached, in any subtest.
	input *[]scenario.Folder
}

func start(t *testing.T, links ...scenario.Link) world {
	t.Parallel()
	w := world{t: t, shared: t.TempDir(), input: new([]scenario.Folder)}
	w.Cluster = labtest.StartWith(t, cluster.Config{
		Sites: labtest.Sites(5, 1), Links: links, Programs: true, Env: []string{"BRAID_LOG=debug"},
		Attach: map[piece.Site]origin.Config{"a": {Folders: []string{w.shared}}},
	})
	var folders []string
	for _, site := range outside {
		node := w.Nodes(string(site))[0]
		folders = append(folders, node.Data, filepath.Dir(node.Log()))
	}
	w.watch = newWatch(t, folders...)
	return w
}

// step runs a subtest, which fails if it leaves a mark outside the region.
func (w world) step(name string, do func(world)) {
	w.t.Run(name, func(t *testing.T) {
		w.t, w.Cluster = t, w.For(t)
		defer func() {
			for _, file := range w.watch.search() {
				t.Errorf("a marked value is in %s", file)
			}
		}()
		do(w)
	})
}

// marksInMemory lists the outside nodes that have one. A node's memory is closed to all but root.
func (w world) marksInMemory() (nodes []piece.Node) {
	for _, site := range outside {
		node := w.Nodes(string(site))[0]
		if found, err := searchMemory(node.PID()); found {
			nodes = append(nodes, node.Name)
		} else if errors.Is(err, fs.ErrPermission) {
			w.t.Logf("the memory of %s was not searched: %v", node.Name, err)
		} else {
			w.Must(err)
		}
	}
	return nodes
}

func (w world) checkMemory() {
	w.t.Helper()
	if nodes := w.marksInMemory(); len(nodes) > 0 {
		w.t.Errorf("a marked value is in the memory of %v", nodes)
	}
}

// customers gives rows with ids from one number up to another. A tenth of them have one email, which makes a hot key.
func customers(marked bool, from, to int) string {
	text, number := "abroad", int64(0)
	if marked {
		text, number = textMark, numberMark
	}
	return fmt.Sprintf(`SELECT range AS id, range %% 7 AS tier, '%s' || if(range %% 10 = 0, 'hot', md5(range::TEXT)) || '@example.com' AS email,
		(%d + range * 7919 %% 60000)::BIGINT AS account FROM range(%d, %d)`, text, number, from, to)
}

// load is Load with files that outlast a subtest.
func (w world) load(site piece.Site, table, sql string) {
	dir := filepath.Join(w.shared, fmt.Sprint(len(*w.input)))
	path := filepath.Join(dir, table, "rows.parquet")
	table, _, _ = strings.Cut(table, "/")
	w.Must(oracle.Write(path, sql))
	w.Do(site, "load", "--append", table, filepath.Join(dir, table))
	*w.input = append(*w.input, scenario.Folder{Site: site, Table: table, Dir: filepath.Join(dir, table), Files: []string{path}})
}

func (w world) declare(table string) string {
	return w.Do("e", "declare", table, "--stay-in", region, "--columns", "email,account")
}

// loadAll marks the customers that are loaded in the region. Site d has customers of its own, whose emails are among the visits.
func (w world) loadAll() {
	w.load("a", "customers", customers(true, 0, 30000))
	w.load("b", "customers", customers(true, 30000, 60000))
	w.load("d", "customers", customers(false, 60000, 70000))
	for i, site := range []piece.Site{"a", "d", "e"} {
		w.load(site, "orders", fmt.Sprintf(`SELECT range * 3 + %d AS id, (hash(range, %[1]d) %% 75000)::BIGINT AS customer, range %% 100 AS kg,
			md5(range::TEXT) AS note FROM range(100000)`, i))
	}
	w.load("e", "visits", "SELECT 'abroad' || md5((range % 80000)::TEXT) || '@example.com' AS email, range % 50 AS page FROM range(200000)")
}

// run has site e submit a job, and checks its rows at a site.
func (w world) run(sql, placement string, readAt piece.Site) *api.Job {
	w.t.Helper()
	job, err := w.At("e").Submit(w.Context(), &api.SubmitRequest{Sql: sql, Placement: placement})
	w.Must(err)
	return w.check(job, sql, readAt)
}

// check compares a job's rows with DuckDB's, and asks about the job outside the region.
func (w world) check(job *api.Job, sql string, readAt piece.Site) *api.Job {
	w.t.Helper()
	if job = w.Wait(job); job.State != api.State_FINISHED {
		w.t.Fatalf("%s\nis %s: %s", sql, job.State.Word(), job.Reason)
	}
	dir := filepath.Join(w.t.TempDir(), "output")
	w.Do(readAt, "get", job.Id, dir)
	w.Must(oracle.Check(*w.input, sql, dir, oracle.AnyOrder))
	w.ask("explain", "--json", job.Id)
	return job
}

// try runs a command outside the region, and gives all that it printed.
func (w world) try(args ...string) (string, error) {
	w.t.Helper()
	cmd, printed := w.Command(w.Context(), "e", args...), new(bytes.Buffer)
	cmd.Stdout, cmd.Stderr = printed, printed
	err := w.Within("e", cmd.Start)
	if err == nil {
		err = cmd.Wait()
	}
	if hasMark(printed.Bytes()) {
		w.t.Errorf("`braid %s` printed a marked value:\n%.2000s", strings.Join(args, " "), printed)
	}
	return printed.String(), err
}

// ask is try for a command that must succeed.
func (w world) ask(args ...string) string {
	w.t.Helper()
	printed, err := w.try(args...)
	if err != nil {
		w.t.Fatalf("braid %s: %v\n%s", strings.Join(args, " "), err, printed)
	}
	return printed
}

// refused is try for a command that must fail with some words.
func (w world) refused(words string, args ...string) {
	w.t.Helper()
	if printed, err := w.try(args...); err == nil || !strings.Contains(printed, words) {
		w.t.Errorf("`braid %s` should fail with %q, but gave %v:\n%.500s", strings.Join(args, " "), words, err, printed)
	}
}

// awaitCopies waits until each part of an output is at exactly two of some sites.
func (w world) awaitCopies(output, among string) {
	w.t.Helper()
	client := w.At("e")
	labtest.Eventually(w.t, func() error {
		out, err := client.FindOutput(w.Context(), &api.OutputRequest{Job: output})
		for _, part := range out.GetParts() {
			if len(part.Sites) != 2 || !strings.Contains(among, part.Sites[0]) || !strings.Contains(among, part.Sites[1]) {
				return fmt.Errorf("a part of %s is at %v", output, part.Sites)
			}
		}
		return err
	})
}
