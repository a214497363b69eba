package mesh_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// startWalled starts a cluster with a firewall, which refuses new connections by the rule while it is switched on.
func startWalled(t *testing.T, rule func(from, to piece.Node) bool, nodes ...piece.Node) (c *meshtest.Cluster, on *atomic.Bool) {
	c, on = meshtest.New(t, nodes...), new(atomic.Bool)
	at := map[string]piece.Node{}
	for _, node := range nodes {
		at[c.Member(node).Addr] = node
	}
	for _, node := range nodes {
		c.Restart(node, func(config *mesh.Config) {
			dial := config.DialTCP
			config.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) {
				if on.Load() && rule(node, at[addr]) {
					return nil, syscall.EHOSTUNREACH
				}
				return dial(ctx, addr)
			}
		})
	}
	c.Settle()
	return c, on
}

func awaitLive(t *testing.T, m *mesh.Mesh, want ...piece.Node) {
	t.Helper()
	meshtest.Eventually(t, "the site has just the expected nodes", func() bool { return slices.Equal(m.Live(), want) })
}

func TestANodeThatStandsAsideIsAsGoodAsDeadUntilEveryTroubleIsOver(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1", "a/2", "b/0")
	lead, _ := c.Mesh("a/0").Lead("a")
	others := slices.DeleteFunc([]piece.Node{"a/0", "a/1", "a/2"}, func(n piece.Node) bool { return n == lead })
	sick, well := c.Mesh(lead), c.Mesh(others[0])
	serveEcho(sick)
	serveEcho(well)
	sick.StandAside("disk", "its disk hangs")
	sick.StandAside("tasks", "its tasks die")
	awaitLive(t, well, others...)
	meshtest.Eventually(t, "the other site knows the new lead", func() bool {
		now, _ := c.Mesh("b/0").Lead("a")
		return now != lead
	})
	sick.StandAside("disk", "")
	for _, pair := range [][2]*mesh.Mesh{{sick, well}, {well, sick}} {
		if _, err := mesh.Call[greeting, greeting](t.Context(), pair[0], pair[1].Self(), "test.Echo", &greeting{Text: "hello"}); !errors.Is(err, mesh.ErrUnreachable) {
			t.Errorf("a call from %s gave %v", pair[0].Self(), err)
		}
	}
	meshtest.Eventually(t, "it says why", func() bool { return well.WhyAside(t.Context(), lead) == "its tasks die" })
	sick.StandAside("tasks", "")
	c.Settle()
}

func TestANodeThatItsNeighboursCannotDialStandsAside(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c, wall := startWalled(t, func(_, to piece.Node) bool { return to == "a/2" }, "a/0", "a/1", "a/2")
	wall.Store(true)
	awaitLive(t, c.Mesh("a/0"), "a/0", "a/1")
	wall.Store(false)
	c.Settle()
}

func TestANodeThatIsCutOffFromItsSiteDoesNotSpeakForIt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1", "a/2", "a/3", "b/0")
	c.Block(func(x, y piece.Node) bool { return x == "a/3" && y != x && y.Site() == "a" })
	meshtest.Eventually(t, "it stands aside", func() bool {
		return strings.Contains(c.Mesh("a/3").WhyAside(t.Context(), "a/3"), "which leads its site")
	})
	meshtest.Eventually(t, "the other site knows the lead of the rest", func() bool {
		here, _ := c.Mesh("a/0").Lead("a")
		there, _ := c.Mesh("b/0").Lead("a")
		return here == there
	})
	c.Heal()
	c.Settle()
}

func TestOfTwoNodesTheOneThatCannotReachItselfStandsAside(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, leads := range map[string]bool{"the lead": true, "the follower": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := meshtest.Start(t, "a/0", "a/1", "b/0")
			sick, sound := piece.Node("a/0"), piece.Node("a/1")
			if lead, _ := c.Mesh(sick).Lead("a"); (lead == sick) != leads {
				sick, sound = sound, sick
			}
			c.Block(func(x, y piece.Node) bool { return x == sick && y.Site() == "a" })
			meshtest.Eventually(t, "the sick node stands aside", func() bool {
				_, err := c.Mesh(sick).Dial(t.Context(), "b/0", "test.none")
				return err != nil && strings.Contains(err.Error(), "stands aside")
			})
			meshtest.Eventually(t, "the sound node leads alone", func() bool {
				lead, _ := c.Mesh("b/0").Lead("a")
				return lead == sound && slices.Equal(c.Mesh(sound).Live(), []piece.Node{sound}) && c.Mesh(sound).WhyAside(t.Context(), sound) == ""
			})
			c.Heal()
			c.Settle()
		})
	}
}

// Many a NAT turns back no connection to the address that it publishes.
func TestALeadThatReachesItselfOnlyThroughANeighbourStays(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	knocks := map[piece.Node]*atomic.Int32{"a/0": {}, "a/1": {}}
	c, on := startWalled(t, func(from, to piece.Node) bool { return from == to && knocks[from].Add(1) > 0 }, "a/0", "a/1")
	on.Store(true)
	meshtest.Eventually(t, "a lead has failed at its own port for a fourth time", func() bool { return max(knocks["a/0"].Load(), knocks["a/1"].Load()) >= 4 })
	for node, other := range map[piece.Node]piece.Node{"a/0": "a/1", "a/1": "a/0"} {
		if why := c.Mesh(other).WhyAside(t.Context(), node); why != "" {
			t.Errorf("%s stands aside, since %s", node, why)
		}
	}
}

func TestALeadOrAGatewayThatLosesItsRouteGoesThroughItsNeighbours(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, role := range []string{"lead", "gateway"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := meshtest.Start(t, "a/0", "a/1", "a/2", "a/3", "b/0")
			serveEcho(c.Mesh("b/0"))
			shut, _ := c.Mesh("a/0").Lead("a")
			if role == "gateway" {
				shut = c.Mesh("a/0").Gateways("a")[0]
			}
			c.Block(func(x, y piece.Node) bool { return x == shut && y.Site() == "b" })
			meshtest.Eventually(t, "it reaches the other site, and is no gateway", func() bool {
				conn, err := c.Mesh(shut).Dial(t.Context(), "b/0", "test.echo")
				if err == nil {
					conn.Close()
				}
				return err == nil && c.Mesh(shut).LinkUp("b") && !slices.Contains(c.Mesh("b/0").Gateways("a"), shut)
			})
			c.Heal()
			meshtest.Eventually(t, "it is open again", func() bool { return !c.Mesh(shut).ShutIn() })
		})
	}
}

// Site a's lead loses its route to b, and all of its neighbours lose theirs to c. So no node has every route of another, and none turns private.
func TestNodesThatHaveLostDifferentRoutesGoThroughEachOther(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1", "a/2", "a/3", "b/0", "c/0")
	serveEcho(c.Mesh("b/0"))
	serveEcho(c.Mesh("c/0"))
	lead, _ := c.Mesh("a/0").Lead("a")
	gateway := c.Mesh("a/0").Gateways("a")[0]
	meshtest.Eventually(t, "a gateway reaches c before the fault", func() bool { return dials(t, c.Mesh(gateway).Dial, "c/0") })
	c.Block(func(x, y piece.Node) bool {
		return x.Site() == "a" && (x == lead && y.Site() == "b" || x != lead && y.Site() == "c")
	})
	for began := time.Now(); !dials(t, c.Mesh(gateway).Dial, "c/0"); time.Sleep(time.Second) {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("%s cannot reach c, though its lead can", gateway)
		}
	}
	meshtest.Eventually(t, "both links carry calls", func() bool {
		return c.Mesh(lead).LinkUp("b") && dials(t, c.Mesh(lead).DialDirect, "b/0") && dials(t, c.Mesh(gateway).DialDirect, "c/0")
	})
	c.Heal()
	meshtest.Eventually(t, "they go directly again", func() bool { return !c.Mesh(lead).ShutIn() && !c.Mesh(gateway).ShutIn() })
}

// One dial tries four gateways at most, and here only the lead takes connections from the other site.
func TestASiteIsEnteredByWhicheverOfItsContactsCanBeReached(t *testing.T) {
	t.Parallel()
	var lead piece.Node
	c, on := startWalled(t, func(from, to piece.Node) bool { return from.Site() == "b" && to.Site() == "a" && to != lead },
		"a/0", "a/1", "a/2", "a/3", "a/4", "a/5", "b/0")
	meshtest.Eventually(t, "a has four gateways", func() bool { return len(c.Mesh("b/0").Gateways("a")) == 4 })
	lead, _ = c.Mesh("a/0").Lead("a")
	gateway := c.Mesh("b/0").Gateways("a")[0]
	serveEcho(c.Mesh(gateway))
	on.Store(true)
	meshtest.Eventually(t, "b reaches a gateway through the lead", func() bool { return dials(t, c.Mesh("b/0").Dial, gateway) })
}

func dials(t *testing.T, dial func(context.Context, piece.Node, string) (net.Conn, error), to piece.Node) bool {
	conn, err := dial(t.Context(), to, "test.echo")
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func TestASiteChoosesALeadThoughItsNodesDisagreeOnWhoIsFittest(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.New(t, "a/0", "a/1", "a/2")
	// Only a/0 has missed that its drain was undone. It waits for the others, and they for it.
	c.Restart("a/0").Enact(mesh.StatusChange{Name: "a/0", Standing: mesh.Draining, Count: 1})
	for _, node := range []piece.Node{"a/0", "a/1", "a/2"} {
		if m := c.Restart(node); node != "a/0" {
			m.Enact(mesh.StatusChange{Name: "a/0", Standing: mesh.Serving, Count: 2})
		}
	}
	c.Settle()
}

func TestANodeThatCannotDialANeighbourReachesItThroughAnother(t *testing.T) {
	t.Parallel()
	var from, to atomic.Value
	c, wall := startWalled(t, func(x, y piece.Node) bool { return x == from.Load() && y == to.Load() }, "a/0", "a/1", "a/2")
	nodes := c.Mesh("a/0").Live()
	for _, node := range nodes {
		serveEcho(c.Mesh(node))
	}
	for _, x := range nodes {
		for _, y := range slices.DeleteFunc(slices.Clone(nodes), func(y piece.Node) bool { return x == y }) {
			from.Store(x)
			to.Store(y)
			wall.Store(true)
			meshtest.Eventually(t, string(x+" reaches "+y), func() bool {
				conn, err := c.Mesh(x).Dial(t.Context(), y, "test.echo")
				return err == nil && conn.Close() == nil
			})
		}
	}
}

func TestALeadThatCanOpenNoConnectionStandsAsideAndNotItsNeighbours(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, nodes := range map[string][]piece.Node{"a site of two": {"a/0", "a/1", "b/0"}, "a lone site of three": {"a/0", "a/1", "a/2"}} {
		// A lead that cannot even dial itself fails two checks, and whichever comes first gives the reason.
		for dialsItself, reason := range map[bool]string{true: "cannot connect to any of its neighbours", false: "cannot connect to any of its neighbours|neither to its own address"} {
			t.Run(fmt.Sprint(name, ", dialling itself: ", dialsItself), func(t *testing.T) {
				t.Parallel()
				var mute piece.Node
				c, wall := startWalled(t, func(from, to piece.Node) bool { return from == mute && (to != mute || !dialsItself) }, nodes...)
				mute, _ = c.Mesh("a/0").Lead("a")
				others := slices.DeleteFunc(c.Mesh(mute).Live(), func(n piece.Node) bool { return n == mute })
				wall.Store(true)
				meshtest.Eventually(t, "it stands aside", func() bool {
					return regexp.MustCompile(reason).MatchString(c.Mesh(others[0]).WhyAside(t.Context(), mute))
				})
				meshtest.Eventually(t, "another leads", func() bool {
					lead, _ := c.Mesh(others[0]).Lead("a")
					return slices.Contains(others, lead)
				})
				wall.Store(false)
				c.Settle()
			})
		}
	}
}

func TestASlowNodeCannotBeSparedWhileItsLeadLacksAnything(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	nodes := []piece.Node{"a/0", "a/1", "a/2", "a/3", "a/4", "a/5"}
	c, lacks := meshtest.Start(t, nodes...), new(atomic.Bool)
	for _, node := range nodes {
		c.Mesh(node).WantsWhen(func(context.Context, piece.Node) bool { return lacks.Load() })
	}
	lead, _ := c.Mesh("a/0").Lead("a")
	slow := c.Mesh(lead)
	await := func(what string, spared bool) {
		t.Helper()
		meshtest.Eventually(t, what, func() bool { return slow.CanBeSpared(t.Context()) == spared })
	}
	await("a sound site can spare its lead", true)
	slow.StandAside("disk", "its disk is slow")
	others := slices.DeleteFunc(nodes, func(n piece.Node) bool { return n == lead })
	awaitLive(t, c.Mesh(others[0]), others...)
	lacks.Store(true)
	await("the new lead wants it back for a file", false)
	lacks.Store(false)
	await("it is spared again", true)
	c.Mesh(others[4]).StandAside("disk", "its disk hangs")
	await("it is wanted while another node is absent", false)
}

// A narrowConn stalls for good at its first write that would fill a packet while the fault is on.
type narrowConn struct {
	net.Conn
	on      func() bool
	stalled atomic.Bool
}

func (c *narrowConn) Write(b []byte) (int, error) {
	if len(b) > 1400 && c.on() {
		c.stalled.Store(true)
	}
	if c.stalled.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// startNarrow starts a cluster in which full packets are lost between the nodes that the rule names.
func startNarrow(t *testing.T, rule func(from, to piece.Node) bool, nodes ...piece.Node) *meshtest.Cluster {
	c, at := meshtest.New(t, nodes...), map[string]piece.Node{}
	for _, node := range nodes {
		at[c.Member(node).Addr], at[c.Member(node).WideAddr] = node, node
	}
	for _, node := range nodes {
		c.Restart(node, func(config *mesh.Config) {
			dial := config.DialTCP
			config.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := dial(ctx, addr)
				if err != nil {
					return nil, err
				}
				return &narrowConn{Conn: conn, on: func() bool { return rule(node, at[addr]) }}, nil
			}
		})
	}
	c.Settle()
	return c
}

func TestALeadThatGetsOnlySmallPacketsStandsAside(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, nodes := range map[string][]piece.Node{"a site of two": {"a/0", "a/1", "b/0"}, "a lone site of three": {"a/0", "a/1", "a/2"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var sick atomic.Value
			c := startNarrow(t, func(from, to piece.Node) bool { return from == sick.Load() || to == sick.Load() }, nodes...)
			lead, _ := c.Mesh("a/0").Lead("a")
			well := c.Mesh(slices.DeleteFunc(c.Mesh(lead).Live(), func(n piece.Node) bool { return n == lead })[0])
			sick.Store(lead)
			for began := time.Now(); !strings.Contains(well.WhyAside(t.Context(), lead), "MTU"); time.Sleep(time.Second) {
				if time.Since(began) > 2*time.Minute {
					t.Fatal("the lead keeps its office")
				}
			}
			meshtest.Eventually(t, "another leads", func() bool {
				now, _ := well.Lead("a")
				return now != lead
			})
			sick.Store(piece.Node("nobody"))
			c.Settle()
		})
	}
}

func TestALeadStaysIfItsNeighbourIsTheOneThatGetsOnlySmallPackets(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var sick atomic.Value
	c := startNarrow(t, func(from, to piece.Node) bool { return from == sick.Load() || to == sick.Load() }, "a/0", "a/1", "b/0")
	first, _ := c.Mesh("a/0").Lead("a")
	sick.Store(map[piece.Node]piece.Node{"a/0": "a/1", "a/1": "a/0"}[first])
	for range 35 { // seconds, in which three checks in a row could fail
		time.Sleep(time.Second)
		if why := c.Mesh(first).WhyAside(t.Context(), first); strings.Contains(why, "MTU") {
			t.Fatalf("the lead stands aside, since %s", why)
		}
	}
}
