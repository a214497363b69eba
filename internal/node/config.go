package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"sigs.k8s.io/yaml"

	"braid/internal/base/host"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/kernel/duck"
	"braid/internal/mesh"
	"braid/internal/source/origin"
)

// A Peer is a node and where it can be reached.
type Peer struct {
	Name piece.Node `json:"name"`
	// Address is the host:port that the node's own site dials.
	Address string `json:"address"`
	// WideAddress is the host:port that other sites dial, if it is not Address.
	WideAddress string `json:"wide_address,omitempty"`
	// Private says that the node has no way to or from other sites but its site's gateways.
	// It lets a machine behind a firewall work without being given a link that it cannot carry. It is off because a
	// site needs open nodes as its gateways, so turn it on only for a firewalled machine. Four private nodes sent no
	// packet at their firewall; no time was measured. See journal/behind-firewalls.md.
	Private bool `json:"private,omitempty"`
	// Rack is shared by the nodes that can fail together. A file's copies avoid sharing one.
	Rack string `json:"rack,omitempty"`
	// Voter says that the node founded the ledger, so that another should lead its site.
	Voter bool `json:"voter,omitempty"`
}

// Config is all that a node is told. Its file lives outside the data folder,
// with the node's certificates, so that a lost disk does not lose them.
type Config struct {
	Peer
	// Listen is the host:port to bind. The default is Address or, at a node with
	// a WideAddress, that port on every interface.
	Listen string `json:"listen,omitempty"`
	// Identity is the folder of the node's certificates. The default is the file's own.
	Identity string `json:"identity,omitempty"`
	// Data is the folder for splits, outputs, scratch files and the ledger.
	Data string `json:"data"`
	// Slots is how many tasks run at once. The default is one a core, or as many as the memory holds.
	Slots int `json:"slots,omitempty"`
	// Memory is for all tasks together. The default is 2 GiB a slot, within the limits of the machine and its cgroup.
	Memory Bytes `json:"memory,omitempty"`
	// Programs lets users run their own commands as jobs, confined. Set it on all nodes or none.
	// It allows jobs that SQL does badly, which is a gain that was not measured. It is off because a program is any
	// user's code on a node that holds keys, and a flaw in Linux would be a way out of its sandbox. Turn it on if
	// users need such jobs and the nodes run Linux 5.12 or later. See journal/confinement.md.
	Programs bool `json:"programs,omitempty"`
	// Attach says which stores and shared folders tables may be attached to, and
	// has the stores' keys. Give all of a site's nodes the same.
	// It lets jobs read files where they lie, without a load. It is empty by default because users can read whatever
	// it names, so name only the places that hold their data. No figure is recorded for it as a switch;
	// journal/attaching.md has the design.
	Attach origin.Config `json:"attach,omitzero"`
	// LinkCaps bound, by the other site's name, the Mbit/s of job data that this
	// site sends it. Any gateway may carry any link, so give them all the same.
	// A cap leaves room on a link for other traffic: under one of 4 Mbps, the fullest 2 s carried 4.2 Mbps. There is
	// none by default because it slows every job that needs the link, so set one only for a link that is shared or
	// metered. See journal/behind-firewalls.md.
	LinkCaps map[piece.Site]float64 `json:"link_caps_mbps,omitempty"`
	// AdminTokenHash admits the cluster's first administrator.
	AdminTokenHash string `json:"admin_token_hash,omitempty"`
	// Peers are some nodes to start from. The node learns the rest, and remembers them.
	Peers []Peer `json:"peers,omitempty"`
	// TrustClock is the operator's word, for one start, that the machine's clock is right. See checkClock.
	// It lets a cluster of one node start after its certificate has expired. It is off because that node cannot tell a
	// long outage from a clock that is years ahead, so turn it on only after checking the date. There is no gain to
	// measure. See journal/bugs/M173.md.
	TrustClock bool `json:"-"`

	// file is where it was read from, if anywhere.
	file string
}

// Bytes is a size, written as a number or like "8GiB". It can be a flag.
type Bytes int64

// Set reads a size.
func (b *Bytes) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > 1<<62 {
		return fmt.Errorf("%q is not a size: write it like 8GiB", text)
	}
	*b = Bytes(size)
	return nil
}

func (b *Bytes) String() string { return strconv.FormatInt(int64(*b), 10) }

// Type names the kind of value in a flag's help.
func (*Bytes) Type() string { return "size" }

// UnmarshalJSON takes a number or a string.
func (b *Bytes) UnmarshalJSON(text []byte) error {
	size, err := strconv.Unquote(string(text))
	if err != nil {
		size = string(text)
	}
	if err := b.Set(size); err != nil {
		return fmt.Errorf("memory: %v", err) // the only size in the file, and the decoder does not name it
	}
	return nil
}

// ReadConfig reads a YAML file, whose folders are relative to its own. Call
// Check once any flags have been applied.
func ReadConfig(path string) (Config, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return Config{}, fmt.Errorf("no configuration at %s: make one with `braid init` or `braid join`, or name it with --config", path)
	} else if err != nil {
		return Config{}, fmt.Errorf("read the configuration: %w", err)
	}
	var c Config
	if err := yaml.UnmarshalStrict(text, &c); err != nil {
		for errors.Unwrap(err) != nil { // the outer errors speak of JSON
			err = errors.Unwrap(err)
		}
		return Config{}, fmt.Errorf("read %s: %w (docs/configuration.md lists the fields)", path, err)
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return Config{}, err
	}
	c.file = filepath.Join(dir, filepath.Base(path))
	if !filepath.IsAbs(c.Identity) {
		c.Identity = filepath.Join(dir, c.Identity)
	}
	if c.Data != "" && !filepath.IsAbs(c.Data) {
		c.Data = filepath.Join(dir, c.Data)
	}
	return c, nil
}

// private lists the files and folders that no user's program may see: those with tables' rows, and those with keys.
func (c Config) private() []string {
	paths := slices.Concat([]string{c.Data, c.Identity, c.file}, c.Attach.Folders)
	for _, store := range c.Attach.Stores {
		paths = append(paths, store.TokenFile, store.KeyFile)
	}
	return slices.DeleteFunc(paths, func(path string) bool { return path == "" })
}

// Write saves the configuration as YAML.
func (c Config) Write(path string) error {
	text, err := yaml.Marshal(c)
	if err != nil {
		return err
	}
	return pki.WriteSecret(path, text)
}

// Check fills in the defaults. Its error names each wrong field and the fix.
func (c *Config) Check() error {
	problems := []error{c.Peer.check("")}
	if _, _, err := net.SplitHostPort(c.Listen); c.Listen != "" && err != nil {
		problems = append(problems, fmt.Errorf("listen: %q is not an address: write HOST:PORT, or :PORT for every interface", c.Listen))
	}
	if c.Identity == "" {
		problems = append(problems, errors.New("identity: missing: name the folder that `braid init` or `braid join` wrote"))
	}
	if c.Data == "" {
		problems = append(problems, errors.New("data: missing: name a folder for this node alone, such as /var/lib/braid"))
	}
	if c.Slots < 0 {
		problems = append(problems, fmt.Errorf("slots: %d is negative: leave it out for one a core", c.Slots))
	}
	limit, _ := host.Memory() // inspectMachine logs the error
	c.fit(runtime.GOMAXPROCS(0), Bytes(limit))
	if least := Bytes(c.Slots) * leastMemory; c.Memory < least {
		problems = append(problems, fmt.Errorf("memory: %s is too little for %d slots: give at least %s, or fewer slots",
			humanize.IBytes(uint64(c.Memory)), c.Slots, humanize.IBytes(uint64(least))))
	}
	for to, mbps := range c.LinkCaps {
		if mbps <= 0 {
			problems = append(problems, fmt.Errorf("link_caps_mbps.%s: %g would stop the link: give a positive rate, or remove it for no cap", to, mbps))
		}
	}
	for i, peer := range c.Peers {
		problems = append(problems, peer.check(fmt.Sprintf("peers[%d].", i)))
	}
	return errors.Join(append(problems, c.Attach.Check(c.Data, c.Identity))...)
}

// leastMemory, for one slot, catches a size that was written without its unit.
const leastMemory = 16 << 20

func (p Peer) check(prefix string) error {
	var problems []error
	if err := pki.CheckName(p.Name); err != nil {
		problems = append(problems, fmt.Errorf("%sname: %w", prefix, err))
	}
	problems = append(problems, checkAddress(prefix+"address", p.Address))
	if p.WideAddress != "" {
		problems = append(problems, checkAddress(prefix+"wide_address", p.WideAddress))
	}
	if p.WideAddress != "" && p.Private {
		problems = append(problems, fmt.Errorf("%swide_address: a private node has none: remove this or private", prefix))
	}
	return errors.Join(problems...)
}

func checkAddress(field, address string) error {
	name, port, err := net.SplitHostPort(address)
	if number, _ := strconv.ParseUint(port, 10, 32); err != nil || number == 0 || number > 65535 {
		return fmt.Errorf("%s: %q is not an address: write HOST:PORT, such as 10.1.0.5:7400", field, address)
	}
	if name == "" || net.ParseIP(name).IsUnspecified() {
		return fmt.Errorf("%s: others cannot dial %q: give the machine's own address, and use listen to bind every interface", field, address)
	}
	return nil
}

func (p Peer) member() mesh.Member {
	m := mesh.Member{Node: p.Name, Addr: p.Address, Rack: p.Rack, Voter: p.Voter}
	if !p.Private {
		m.WideAddr = cmp.Or(p.WideAddress, p.Address)
	}
	return m
}

// StoreDir is the data folder's part for files.
func (c Config) StoreDir() string { return filepath.Join(c.Data, "store") }

// LedgerDir is the data folder's part for a voter's copy of the ledger.
func (c Config) LedgerDir() string { return filepath.Join(c.Data, "ledger") }

// SiteLogDir is the data folder's part for a member's copy of its site's log.
func (c Config) SiteLogDir() string { return filepath.Join(c.Data, "site-log") }

// TempDir is the data folder's part for tasks to spill into.
func (c Config) TempDir() string { return filepath.Join(c.Data, "tmp") }

// startMesh opens the node's port.
func (c Config) startMesh(log *slog.Logger) (*mesh.Mesh, error) {
	identity, err := pki.LoadIdentity(c.Identity)
	if err != nil {
		return nil, fmt.Errorf("identity: %w: run `braid join` to get this node a certificate", err)
	}
	listen := c.Address
	if _, port, _ := net.SplitHostPort(c.Address); c.WideAddress != "" {
		listen = ":" + port
	}
	listener, err := net.Listen("tcp", cmp.Or(c.Listen, listen))
	if err != nil {
		return nil, fmt.Errorf("%w: free the port, or set listen to an address of this machine", err)
	}
	config := mesh.Config{
		Identity: identity, Self: c.member(), DuckDB: duck.Version(), Listener: listener, Log: log,
		PeersFile: filepath.Join(c.Identity, "peers.json"),
	}
	for _, peer := range c.Peers {
		config.Peers = append(config.Peers, peer.member())
	}
	m, err := mesh.Start(config)
	if err != nil {
		listener.Close()
		return nil, err
	}
	if err := c.checkClock(m); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// checkClock stops a cluster of one node whose certificate has expired. Its clock may be years ahead, and outputs
// would then expire by it. A larger cluster goes by most of its clocks.
func (c Config) checkClock(m *mesh.Mesh) error {
	cert := m.Identity().Certificate().Leaf
	if c.TrustClock || !pki.Expired(cert) || len(m.Roster()) > 1 || len(m.Sites()) > 1 {
		return nil
	}
	return fmt.Errorf("this node's certificate expired on %s, and its clock says %s: put the clock right or, if it is, start the node once with --trust-clock",
		cert.NotAfter.Format(time.DateOnly), time.Now().Format(time.DateOnly))
}
