package network

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// delayLineEnv holds the routes, by the sites' indexes.
	delayLineEnv = "BRAID_DELAY_LINE"
	// urgentNice weighs the delay line against a node as 87 to 1.
	urgentNice = -20
	// tick batches packets. It adds about its own length to a busy link's delay.
	tick = 500 * time.Microsecond
	// longestIdle is how soon an idle sender notices that the delays were lifted.
	longestIdle = time.Second
	// firstTUN is the descriptor of the child's first extra file.
	firstTUN = 3
	// virtioHeader comes before each packet, and says how to cut it into segments.
	virtioHeader = 10
	// siteOffset is where a packet has its destination's index; see address.
	siteOffset = virtioHeader + destinationOffset + 2
)

// The delay line is this same program, started again: a process of its own can
// outrank the nodes for CPU, and shares no garbage collector with the lab.
func init() {
	if routes := os.Getenv(delayLineEnv); routes != "" {
		if err := runDelayLine(routes); err != nil {
			fmt.Fprintln(os.Stderr, "delay line:", err)
			os.Exit(1)
		}
		syscall.Exit(0)
	}
}

// A route is what the delay line does to one link's packets.
type route struct {
	Delay time.Duration
	Loss  float64 // the chance that a packet is dropped
}

// A delayLine is the child that carries packets between the routers. A byte on
// its standard input lifts the delays and losses, and the end of that input ends it.
type delayLine struct {
	cmd   *exec.Cmd
	input io.WriteCloser
}

func startDelayLine(sites []*site, routes [][]route) (*delayLine, error) {
	text, err := json.Marshal(routes)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command("/proc/self/exe")
	cmd.Args = []string{"braid-delay-line"}
	cmd.Env = append(os.Environ(), delayLineEnv+"="+string(text))
	cmd.Stderr = io.MultiWriter(os.Stderr)                // by a pipe of its own, so that it holds none of the lab's open
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // out of reach of Ctrl-C
	for _, site := range sites {
		cmd.ExtraFiles = append(cmd.ExtraFiles, site.tun)
	}
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := startUrgent(cmd); err != nil {
		return nil, fmt.Errorf("start the delay line: %w", err)
	}
	return &delayLine{cmd, input}, nil
}

// startUrgent starts cmd from a thread of the highest priority, which all of its threads inherit.
func startUrgent(cmd *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err == nil {
		err = unix.Setpriority(unix.PRIO_PROCESS, 0, urgentNice)
	}
	if err != nil {
		slog.Warn("the delay line runs at ordinary priority, so busy nodes may slow the links", "err", err)
	} else {
		defer unix.Setpriority(unix.PRIO_PROCESS, 0, 20-before) // the system call reports 20 - nice
	}
	return cmd.Start()
}

func (d *delayLine) lift() error {
	_, err := d.input.Write([]byte{0})
	return err
}

func (d *delayLine) stop() {
	d.input.Close()
	d.cmd.Wait()
}

func runDelayLine(text string) error {
	var routes [][]route
	if err := json.Unmarshal([]byte(text), &routes); err != nil {
		return err
	}
	runtime.GOMAXPROCS(len(routes) + 1) // no sender ever waits for another's turn
	var lifted atomic.Bool
	for from := range routes {
		if err := unix.SetNonblock(firstTUN+from, true); err != nil {
			return err
		}
		go (&sender{tun: firstTUN + from, routes: routes[from], lifted: &lifted, wires: make([]wire, len(routes))}).run()
	}
	if n, _ := os.Stdin.Read(make([]byte, 1)); n > 0 {
		lifted.Store(true)
	}
	_, err := io.Copy(io.Discard, os.Stdin)
	return err
}

// A sender carries all the packets that leave one site, and shares nothing with the others.
type sender struct {
	tun    int
	routes []route
	lifted *atomic.Bool
	wires  []wire
	packet [virtioHeader + 1<<16]byte
}

// A wire holds the packets in flight on one link, oldest first.
type wire struct {
	packets []flying
	bytes   bytes.Buffer
}

type flying struct {
	due  time.Time
	size int
}

func (s *sender) run() {
	rest := unix.NsecToTimespec(int64(tick))
	for {
		more := s.receive()
		idle := s.deliver()
		if more {
			continue
		}
		unix.Nanosleep(&rest, nil)
		if idle > tick {
			timeout := unix.NsecToTimespec(int64(idle - tick))
			unix.Ppoll([]unix.PollFd{{Fd: int32(s.tun), Events: unix.POLLIN}}, &timeout, nil)
		}
	}
}

// receive takes a batch of packets, small enough not to hold up those that are due.
func (s *sender) receive() (more bool) {
	for range 64 {
		size, err := unix.Read(s.tun, s.packet[:])
		if err != nil {
			return false
		}
		to := int(s.packet[siteOffset])
		if isIPv4 := s.packet[virtioHeader]>>4 == 4; !isIPv4 || size <= siteOffset || to >= len(s.wires) {
			continue
		}
		if rand.Float64() < s.routes[to].Loss && !s.lifted.Load() {
			continue
		}
		s.wires[to].packets = append(s.wires[to].packets, flying{time.Now().Add(s.routes[to].Delay), size})
		s.wires[to].bytes.Write(s.packet[:size])
	}
	return true
}

// deliver hands over the packets that are due, and says how long the next can wait.
func (s *sender) deliver() time.Duration {
	now := time.Now()
	next, lifted := now.Add(longestIdle), s.lifted.Load()
	for to := range s.wires {
		w := &s.wires[to]
		for len(w.packets) > 0 && (lifted || !w.packets[0].due.After(now)) {
			unix.Write(firstTUN+to, w.bytes.Next(w.packets[0].size)) // a refused packet is a lost one
			w.packets = w.packets[1:]
		}
		if len(w.packets) > 0 && w.packets[0].due.Before(next) {
			next = w.packets[0].due
		}
	}
	return time.Until(next)
}
