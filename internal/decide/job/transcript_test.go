package job_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/order"
	"braid/internal/decide/place"
	"braid/internal/decide/sample"
)

// The files in testdata are conversations between one driver and three sites.
// Each command tells the driver something, and is answered with what it decides.
// Sites a and b hold the input, as shares 0 and 1; the driver is at a. Run with
// -rewrite to accept new answers.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		c := newConversation()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var words []string
			for _, arg := range d.CmdArgs {
				words = append(words, arg.Key)
			}
			c.tell(t, d.Cmd, words)
			return c.decide()
		})
	})
}

var (
	sites = []piece.Site{"a", "b", "c"}
	stage = piece.Stage{ID: piece.Name("rollup"), Title: "rollup", Sides: []piece.Side{{Scan: &piece.Scan{Table: "t"}}}}
	// lookup reads the table again, and all of the rollup beside it.
	lookup = piece.Stage{ID: piece.Name("lookup"), Title: "lookup", Sides: []piece.Side{{Scan: &piece.Scan{Table: "t"}, Wholes: []piece.ID{stage.ID}}}}
)

// A share is tiny and makes one group, unless it is "large" and makes so many of this size.
const largeGroups, largePiece = 5, 4 << 20

type conversation struct {
	atlas   *job.Atlas
	driver  *job.Driver
	slowed  [2]piece.Site
	begun   int64 // on that link
	plan    []piece.Stage
	now     time.Duration
	epoch   int64
	memo    order.Memo
	layouts []piece.ID
	round   int
	out     strings.Builder
}

func newConversation() *conversation {
	c := &conversation{atlas: job.NewAtlas(), plan: []piece.Stage{stage}}
	for _, site := range sites {
		c.atlas.Add(site, 0)
		c.connect(site)
	}
	return c
}

// bulletin gives b the slowest links, and leaves out those to the sites that are cut.
func (c *conversation) bulletin(site piece.Site, cut ...string) order.Bulletin {
	b := order.Bulletin{Slots: 2, Links: map[piece.Site]order.Link{}}
	for _, to := range sites {
		link := order.Link{Rate: 10e6, RTT: 50 * time.Millisecond, Down: slices.Contains(cut, string(to))}
		if site == "b" || to == "b" {
			link.Rate, link.RTT = 1e6, 200*time.Millisecond
		}
		if c.slowed == [2]piece.Site{site, to} {
			link.Rate, link.Begun = link.Rate/10, c.begun
		}
		b.Links[to] = link
	}
	return b
}

func (c *conversation) connect(site piece.Site) {
	c.atlas.Connected(site)
	c.atlas.Heard(site, c.bulletin(site), c.now)
}

func (c *conversation) tell(t *testing.T, command string, words []string) {
	switch command {
	case "drive": // [at SITE, taking over | no-deadline]
		c.epoch++
		config := job.Config{Epoch: c.epoch, Self: "a", Atlas: c.atlas, Options: job.Options{Rule: place.Priced}, Deadline: time.Hour, Holders: map[string][]piece.Site{"t": sites[:2]}}
		if slices.Contains(words, "no-deadline") {
			config.Deadline = 0
		} else if len(words) > 0 {
			config.Self, config.Recall = piece.Site(words[0]), true
		}
		c.driver = job.New(config, c.now)
	case "lookup": // it follows the rollup in the plan
		c.plan = append(c.plan, lookup)
		c.tell(t, "drive", nil)
	case "constant": // the first stage reads no table, and a second maps its part
		c.plan = []piece.Stage{{ID: stage.ID}, {ID: lookup.ID, Sides: []piece.Side{{From: stage.ID}}}}
		c.tell(t, "drive", nil)
	case "yield": // the plan expects parts as large as their pieces
		c.plan[0].Yield = 1
		c.tell(t, "drive", nil)
	case "slow": // FROM TO [BYTES of the present file that have crossed], to a tenth
		c.begun = int64(number(words[len(words)-1]))
		c.slowed = [2]piece.Site{piece.Site(words[0]), piece.Site(words[1])}
		c.atlas.Heard(c.slowed[0], c.bulletin(c.slowed[0]), c.now)
	case "wait":
		d, _ := time.ParseDuration(words[0])
		c.now += d
	case "dark":
		c.atlas.Disconnected(piece.Site(words[0]), c.now)
	case "congested", "clear": // the line to a site
		c.atlas.SetCongested(piece.Site(words[0]), command == "congested")
	case "back":
		c.connect(piece.Site(words[0]))
	case "cut": // FROM TO...
		c.atlas.Heard(piece.Site(words[0]), c.bulletin(piece.Site(words[0]), words[1:]...), c.now)
	default:
		site := piece.Site(words[0])
		report := c.report(t, command, words[1:])
		report.Epoch = c.epoch
		c.driver.Reported(site, report)
	}
}

func (c *conversation) report(t *testing.T, command string, words []string) order.Report {
	switch command {
	case "mapped": // RUN [large]
		p := order.Progress{Feed: c.memo.Feeds[0].ID, Mapped: 1, Batches: 1, Run: piece.Fingerprint(number(words[0])), Sample: shareOf(1, 1000)}
		if len(words) > 1 {
			p.Mapped, p.Batches, p.Sample = 8, 8, shareOf(largeGroups, largePiece)
		}
		return order.Report{Progress: []order.Progress{p}}
	case "glimpses": // PERCENT of its rows on one key
		share := sample.Share{{Rows: 100, Bytes: 1e9, Marks: []sample.Mark{{Key: piece.Key("k"), Rows: int64(number(words[0]))}}}}
		return order.Report{Progress: []order.Progress{{Feed: c.memo.Feeds[0].ID, Mapped: 2, Batches: 9, Glimpse: share}}}
	case "holds": // covers such as 01, and parts such as part1 [of GROUP]
		return order.Report{Holdings: c.holdings(words)}
	case "held": // the same, but said of an earlier run
		stale := c.holdings(words)
		stale[0].Run--
		return order.Report{Holdings: stale}
	case "confirms", "denies":
		return order.Report{Confirmed: &order.Confirmed{Round: c.round, All: command == "confirms", Witnesses: []piece.Node{"a node"}}}
	case "exhausted": // its disks, with nobody else in the way
		return order.Report{Shortage: &order.Shortage{State: order.Exhausted, Least: 5e6, Room: 5e6}, Usage: &order.Usage{Scratch: 5e6}}
	case "room": // for so many megabytes, as a site says once it has deleted the job's scratch
		return order.Report{Shortage: &order.Shortage{Room: int64(number(words[0])) * 1e6}}
	case "evicts":
		return order.Report{Shortage: &order.Shortage{State: order.Evicted}}
	case "admits":
		return order.Report{Shortage: &order.Shortage{}}
	case "forgets": // it has a new lead
		return order.Report{Fresh: true, Recalled: &order.Memo{}}
	case "recalls":
		return order.Report{Fresh: true, Recalled: &c.memo}
	}
	t.Fatalf("unknown command %q", command)
	return order.Report{}
}

func number(word string) int {
	n, _ := strconv.Atoi(word)
	return n
}

func shareOf(keys int, each int64) sample.Share {
	side := sample.Side{Rows: 1e6, Bytes: int64(keys) * each, Mapped: int64(keys) * each}
	for key := range keys {
		side.Marks = append(side.Marks, sample.Mark{Key: piece.Key{'k' + byte(key)}, Rows: 1, Bytes: each})
	}
	return sample.Share{side}
}

// holdings are alike for every group, unless the words name one.
func (c *conversation) holdings(words []string) (all []order.Holding) {
	layout, size := c.memo.Layouts[0], int64(1000)
	if layout.Groups() > 1 {
		size = largePiece
	}
	h := order.Holding{Layout: layout.ID}
	for i, word := range words {
		if word == "of" {
			h.Group, h.Run = number(words[i+1]), layout.Run(h.Cover(layout.Whole()))
			return []order.Holding{h}
		}
		if word == "tenfold" { // the files that follow
			size *= 10
			continue
		}
		if hash, isPart := strings.CutPrefix(word, "part"); isPart {
			h.Parts = append(h.Parts, order.HeldPart{File: piece.File{Hash: piece.Hash{hash[0] - '0'}, Size: size}, Kept: true})
			continue
		}
		p := order.HeldPiece{Size: size}
		for _, share := range word {
			p.Cover |= piece.Share(int(share - '0'))
		}
		h.Pieces = append(h.Pieces, p)
	}
	h.Run = layout.Run(h.Cover(layout.Whole()))
	for h.Group = 0; h.Group < layout.Groups(); h.Group++ {
		all = append(all, h)
	}
	return all
}

func (c *conversation) decide() string {
	c.out.Reset()
	decisions := c.driver.Decide(c.now)
	for decisions.Plan != nil {
		c.driver.Planned(c.plan)
		before := decisions.Orders
		decisions = c.driver.Decide(c.now)
		decisions.Orders = append(before, decisions.Orders...)
	}
	for _, o := range decisions.Orders {
		if said := c.describe(o.Orders); len(said) > 0 {
			fmt.Fprintf(&c.out, "to %s: %s\n", o.To, strings.Join(said, "; "))
		}
	}
	if m := decisions.Publish; m != nil {
		fmt.Fprintf(&c.out, "publish part%d at %v\n", m.Parts[0].Hash[0], m.Parts[0].Sites)
		if len(m.Witnesses) != len(m.Parts[0].Sites) {
			fmt.Fprintf(&c.out, "but not on the word of one node at each: %v\n", m.Witnesses)
		}
	}
	if decisions.Fail != "" {
		fmt.Fprintln(&c.out, "fail:", decisions.Fail)
	} else if why := c.driver.Waiting(); why != "" {
		fmt.Fprintln(&c.out, "waiting:", why)
	}
	return c.out.String()
}

func (c *conversation) describe(o order.Orders) (said []string) {
	say := func(when bool, format string, args ...any) {
		if when {
			said = append(said, fmt.Sprintf(format, args...))
		}
	}
	say(o.Fresh, "afresh")
	say(o.Recall, "recall")
	say(o.Fresh && o.Purges > 0, "delete the scratch")
	say(len(o.Rest) > 0, "rest")
	for _, feed := range o.Feeds {
		c.memo.Feeds = []*order.Feed{feed}
		say(true, "feed %v", feed.Sites)
	}
	for _, seen := range o.Observed {
		if len(seen.Sides) > 0 {
			say(true, "observed %d rows", seen.Sides[0].Rows)
		}
	}
	for _, layout := range o.Layouts {
		if c.memo.Layouts = o.Layouts; !slices.Contains(c.layouts, layout.ID) {
			c.layouts = append(c.layouts, layout.ID)
		}
		say(true, "layout %d of runs %v", slices.Index(c.layouts, layout.ID)+1, layout.Runs)
		say(layout.Open != 0, "open %v", layout.Open)
	}
	for _, s := range o.Steps {
		from := len(said)
		for _, send := range s.Sends {
			say(true, "send %v to %s", send.Cover, send.To)
		}
		say(s.Reduce, "reduce")
		say(s.Pack, "pack against %v", s.Bases)
		say(len(s.PartTo) > 0, "part to %v", s.PartTo)
		say(s.Unpack, "unpack")
		say(s.Idle(), "nothing more")
		say(s.Standing == order.Spent, "spent")
		if c.memo.Layouts[0].Groups() > 1 {
			said = append(said[:from], fmt.Sprintf("group %d: %s", s.Group, strings.Join(said[from:], ", ")))
		}
	}
	if o.Confirm != nil {
		c.round = o.Confirm.Round
		say(true, "confirm part%d", o.Confirm.Files[0].Hash[0])
	}
	return said
}
