// Package scenario reads a scenario folder: one night, written down as its
// sites, links, data, jobs and events. bench/scenario.md fixes the form.
//
// A Scenario that Read returns has been checked, so its users need not.
package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"braid/internal/base/piece"
)

// A Scenario is one night.
type Scenario struct {
	Dir    string  `yaml:"-"`
	Sites  []Site  `yaml:"sites"`
	Links  []Link  `yaml:"links"`
	Jobs   []Job   `yaml:"jobs,omitempty"`
	Events []Event `yaml:"events,omitempty"`
}

// A Site is a group of like nodes.
type Site struct {
	Name  piece.Site `yaml:"name"`
	Nodes int        `yaml:"nodes"`
	// Cores is each node's task slots; zero means one.
	Cores int `yaml:"cores,omitempty"`
	// MemoryMB is each node's memory for tasks. The default is a share of the machine's.
	MemoryMB int64 `yaml:"memory_mb,omitempty"`
	// DiskMB puts each node's data on a disk of that size, in memory. It takes root.
	DiskMB int64 `yaml:"disk_mb,omitempty"`
	// UplinkMbps is what all the site's links share, each way; zero means no limit.
	UplinkMbps float64 `yaml:"uplink_mbps,omitempty"`
}

// Node names the site's nth node, from 0.
func (s Site) Node(n int) piece.Node { return piece.Node(fmt.Sprintf("%s/%d", s.Name, n)) }

// A Link gives the speed of both directions between two sites.
type Link struct {
	Between [2]piece.Site `yaml:"between,flow"`
	Mbps    float64       `yaml:"mbps"`
	RTTms   float64       `yaml:"rtt_ms"`
	// LossPercent of the packets are dropped at random, in each direction.
	LossPercent float64 `yaml:"loss_percent,omitempty"`
}

// FullMesh links every pair of the sites alike.
func FullMesh(sites []Site, mbps, rttMs float64) []Link {
	var links []Link
	for i, a := range sites {
		for _, b := range sites[i+1:] {
			links = append(links, Link{Between: [2]piece.Site{a.Name, b.Name}, Mbps: mbps, RTTms: rttMs})
		}
	}
	return links
}

// A Job is one submission.
type Job struct {
	Name     string        `yaml:"name"`
	At       time.Duration `yaml:"at"`
	Priority int           `yaml:"priority,omitempty"`
	// Deadline counts from the submission; zero means none.
	Deadline time.Duration `yaml:"deadline,omitempty"`
	MayFail  bool          `yaml:"may_fail,omitempty"`
	// MayStall says that the night need not wait for the job once the doctor has named it.
	MayStall bool `yaml:"may_stall,omitempty"`
	// User submits it, in place of the administrator.
	User   string `yaml:"user,omitempty"`
	Limits Limits `yaml:"limits,omitempty"`
	// Program takes the place of SQL.
	Program *Program `yaml:"program,omitempty"`
	SQL     string   `yaml:"-"`
}

// A Program is shell commands over a table, as `braid submit --mapper` takes them.
type Program struct {
	Table   string `yaml:"table"`
	Mapper  string `yaml:"mapper"`
	Reducer string `yaml:"reducer"`
}

// Limits are a job's own, written as for its flags: "1GB" or "30s".
type Limits struct {
	Scratch string `yaml:"scratch,omitempty"`
	Spill   string `yaml:"spill,omitempty"`
	Output  string `yaml:"output,omitempty"`
	Time    string `yaml:"time,omitempty"`
}

// Parse gives the amounts.
func (l Limits) Parse() (limits piece.Limits, err error) {
	for r, text := range [...]string{piece.Scratch: l.Scratch, piece.Spill: l.Spill, piece.Output: l.Output, piece.Time: l.Time} {
		if text == "" {
			continue
		}
		if limits[r], err = piece.Resource(r).Parse(text); err != nil {
			return limits, fmt.Errorf("the limit on %v: %w", piece.Resource(r), err)
		}
	}
	return limits, nil
}

// HasPrograms reports whether any job is a program.
func (s *Scenario) HasPrograms() bool {
	return slices.ContainsFunc(s.Jobs, func(j Job) bool { return j.Program != nil })
}

// Read reads and checks the scenario in dir.
func Read(dir string) (*Scenario, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, "scenario.yaml")
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the scenario: %w", err)
	}
	s := &Scenario{Dir: dir}
	if err := yaml.Unmarshal(text, s); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	// Other tools may add fields, but an unknown one is more often a slip.
	if err := decodeStrictly(text, new(Scenario)); err != nil {
		slog.Warn("ignoring unknown fields", "file", path, "fields", err)
	}
	if err := s.readJobs(); err != nil {
		return nil, err
	}
	if err := s.Check(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

func decodeStrictly(text []byte, into any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	return decoder.Decode(into)
}

func (s *Scenario) readJobs() error {
	if len(s.Jobs) == 0 {
		paths, err := fs.Glob(os.DirFS(s.Dir), "jobs/*.sql")
		if err != nil {
			return err
		}
		for _, path := range paths {
			s.Jobs = append(s.Jobs, Job{Name: strings.TrimSuffix(filepath.Base(path), ".sql")})
		}
	}
	for i, job := range s.Jobs {
		if job.Program != nil {
			continue
		}
		text, err := os.ReadFile(filepath.Join(s.Dir, "jobs", job.Name+".sql"))
		if err != nil {
			return fmt.Errorf("read job %s: %w", job.Name, err)
		}
		s.Jobs[i].SQL = string(text)
	}
	return nil
}

// Write puts scenario.yaml and the jobs' files in s.Dir.
func (s *Scenario) Write() error {
	if err := os.MkdirAll(filepath.Join(s.Dir, "jobs"), 0o755); err != nil {
		return err
	}
	for _, job := range s.Jobs {
		if err := os.WriteFile(filepath.Join(s.Dir, "jobs", job.Name+".sql"), []byte(job.SQL), 0o644); err != nil {
			return err
		}
	}
	text, err := yaml.Marshal(s)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(s.Dir, "scenario.yaml"), text, 0o644)
}

// A Folder is one site's files of one table.
type Folder struct {
	Site  piece.Site
	Table string
	Dir   string
	Files []string
}

// Data lists the folders that hold any file, by site and then by table.
func (s *Scenario) Data() ([]Folder, error) {
	dirs, err := fs.Glob(os.DirFS(s.Dir), "data/*/*")
	if err != nil {
		return nil, err
	}
	var folders []Folder
	for _, dir := range dirs {
		names := strings.Split(dir, "/")
		folder := Folder{Site: piece.Site(names[1]), Table: names[2], Dir: filepath.Join(s.Dir, dir)}
		err := fs.WalkDir(os.DirFS(s.Dir), dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && path != dir && !entry.IsDir() {
				folder.Files = append(folder.Files, filepath.Join(s.Dir, path))
			}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("list the scenario's data: %w", err)
		}
		if len(folder.Files) == 0 {
			continue
		}
		if !s.HasSite(folder.Site) {
			return nil, fmt.Errorf("%s holds data, but scenario.yaml has no site %s", folder.Dir, folder.Site)
		}
		folders = append(folders, folder)
	}
	return folders, nil
}

// Nodes resolves a target, "site" or "site/N", to its nodes. An unknown target has none.
func (s *Scenario) Nodes(target string) []piece.Node {
	var nodes []piece.Node
	for _, site := range s.Sites {
		for n := range site.Nodes {
			if node := site.Node(n); target == string(site.Name) || target == string(node) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// HasSite reports whether the site is listed.
func (s *Scenario) HasSite(name piece.Site) bool {
	return slices.ContainsFunc(s.Sites, func(site Site) bool { return site.Name == name })
}

func (s *Scenario) hasJob(name string) bool {
	return slices.ContainsFunc(s.Jobs, func(job Job) bool { return job.Name == name })
}

// Check says what is wrong with the scenario, if anything.
func (s *Scenario) Check() error {
	if len(s.Sites) == 0 {
		return errors.New("there are no sites")
	}
	for i, site := range s.Sites {
		if site.Name == "" || site.Nodes < 1 || site.Cores < 0 || site.UplinkMbps < 0 {
			return fmt.Errorf("site %d needs a name and at least one node, and no negative number", i+1)
		}
		if len(s.Nodes(string(site.Name))) != site.Nodes {
			return fmt.Errorf("site %s is listed twice", site.Name)
		}
	}
	if err := s.checkLinks(); err != nil {
		return err
	}
	named := map[string]bool{}
	for _, job := range s.Jobs {
		if named[job.Name] {
			return fmt.Errorf("job %s is listed twice", job.Name)
		}
		named[job.Name] = true
		if _, err := job.Limits.Parse(); err != nil {
			return fmt.Errorf("job %s: %w", job.Name, err)
		}
	}
	for i, event := range s.Events {
		if err := s.CheckEvent(event); err != nil {
			return fmt.Errorf("event %d: %w", i+1, err)
		}
	}
	return nil
}

func (s *Scenario) checkLinks() error {
	linked := map[[2]piece.Site]bool{}
	for _, link := range s.Links {
		a, b := link.Between[0], link.Between[1]
		if !s.HasSite(a) || !s.HasSite(b) || a == b || link.Mbps < 0 || link.RTTms < 0 {
			return fmt.Errorf("the link %v must join two listed sites, with no negative number", link.Between)
		}
		if !(link.LossPercent >= 0 && link.LossPercent <= 100) {
			return fmt.Errorf("the link %v must have a loss_percent from 0 to 100", link.Between)
		}
		linked[link.Between], linked[[2]piece.Site{b, a}] = true, true
	}
	for _, link := range FullMesh(s.Sites, 0, 0) {
		if !linked[link.Between] {
			return fmt.Errorf("there is no link between %s and %s; add one, with mbps: 0 if it is cut", link.Between[0], link.Between[1])
		}
	}
	return nil
}
