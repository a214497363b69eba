package job_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"braid/internal/job"
	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/place"
	"braid/internal/sample"
)

// The files in testdata are conversations between one driver and three sites.
// Each command tells the driver something, and is answered with what it decides.
// Sites a and b hold the input, as shares 0 and 1; the driver is at a. Run with
// -rewrite to accept new answers.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		c := &conversation{atlas: job.NewAtlas()}
		for _, site := range sites {
			c.atlas.Add(site, 0)
			c.connect(site)
		}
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
)

type conversation struct {
	atlas   *job.Atlas
	driver  *job.Driver
	now     time.Duration
	epoch   int64
	memo    order.Memo
	layouts []piece.ID
	round   int
	out     strings.Builder
}

// connect gives b the slowest links, and leaves out those to the sites that are cut.
func (c *conversation) connect(site piece.Site, cut ...string) {
	b := order.Bulletin{Slots: 1, Links: map[piece.Site]order.Link{}}
	for _, to := range sites {
		link := order.Link{Rate: 10e6, RTT: 50 * time.Millisecond, Down: slices.Contains(cut, string(to))}
		if site == "b" || to == "b" {
			link.Rate, link.RTT = 1e6, 200*time.Millisecond
		}
		b.Links[to] = link
	}
	if len(cut) == 0 {
		c.atlas.Connected(site)
	}
	c.atlas.Heard(site, b, c.now)
}

func (c *conversation) tell(t *testing.T, command string, words []string) {
	switch command {
	case "drive": // [at SITE, taking over]
		c.epoch++
		config := job.Config{Epoch: c.epoch, Self: "a", Atlas: c.atlas, Options: job.Options{Rule: place.Priced}, Deadline: time.Hour, Holders: map[string][]piece.Site{"t": sites[:2]}}
		if len(words) > 0 {
			config.Self, config.Recall = piece.Site(words[0]), true
		}
		c.driver = job.New(config, c.now)
	case "wait":
		d, _ := time.ParseDuration(words[0])
		c.now += d
	case "dark":
		c.atlas.Disconnected(piece.Site(words[0]), c.now)
	case "back":
		c.connect(piece.Site(words[0]))
	case "cut": // FROM TO
		c.connect(piece.Site(words[0]), words[1])
	default:
		site := piece.Site(words[0])
		report := c.report(t, site, command, words[1:])
		report.Epoch = c.epoch
		c.driver.Reported(site, report)
	}
}

func (c *conversation) report(t *testing.T, site piece.Site, command string, words []string) order.Report {
	switch command {
	case "mapped": // RUN
		run, _ := strconv.Atoi(words[0])
		share := sample.Share{{Rows: 10, Bytes: 1000, Marks: []sample.Mark{{Key: piece.Key("k"), Rows: 1, Bytes: 1000}}}}
		return order.Report{Progress: []order.Progress{{Feed: c.memo.Feeds[0].ID, Mapped: 1, Batches: 1, Run: piece.Fingerprint(run), Sample: share}}}
	case "holds": // covers such as 01, and parts such as part1
		h := order.Holding{Layout: c.layouts[len(c.layouts)-1]}
		for _, word := range words {
			if hash, isPart := strings.CutPrefix(word, "part"); isPart {
				h.Parts = append(h.Parts, order.HeldPart{File: piece.File{Hash: piece.Hash{hash[0] - '0'}, Size: 1000}, Kept: true})
				continue
			}
			p := order.HeldPiece{Size: 1000}
			for _, share := range word {
				p.Cover |= piece.Share(int(share - '0'))
			}
			h.Pieces = append(h.Pieces, p)
		}
		return order.Report{Holdings: []order.Holding{h}}
	case "confirms", "denies":
		return order.Report{Confirmed: &order.Confirmed{Round: c.round, All: command == "confirms"}}
	case "recalls":
		return order.Report{Fresh: true, Recalled: &c.memo}
	}
	t.Fatalf("unknown command %q", command)
	return order.Report{}
}

func (c *conversation) decide() string {
	c.out.Reset()
	decisions := c.driver.Decide(c.now)
	if decisions.Plan != nil {
		c.driver.Planned([]piece.Stage{stage})
		decisions = c.driver.Decide(c.now)
	}
	for _, o := range decisions.Orders {
		if said := c.describe(o.Orders); len(said) > 0 {
			fmt.Fprintf(&c.out, "to %s: %s\n", o.To, strings.Join(said, "; "))
		}
	}
	if m := decisions.Publish; m != nil {
		fmt.Fprintf(&c.out, "publish part%d at %v\n", m.Parts[0].Hash[0], m.Parts[0].Sites)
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
	for _, feed := range o.Feeds {
		c.memo.Feeds = []*order.Feed{feed}
		say(true, "feed %v", feed.Sites)
	}
	for _, layout := range o.Layouts {
		if c.memo.Layouts = o.Layouts; !slices.Contains(c.layouts, layout.ID) {
			c.layouts = append(c.layouts, layout.ID)
		}
		say(true, "layout %d of runs %v", slices.Index(c.layouts, layout.ID)+1, layout.Runs)
	}
	for _, s := range o.Steps {
		for _, send := range s.Sends {
			say(true, "send %v to %s", send.Cover, send.To)
		}
		say(s.Reduce, "reduce")
		say(len(s.PartTo) > 0, "part to %v", s.PartTo)
		say(s.Idle(), "nothing more")
	}
	if o.Confirm != nil {
		c.round = o.Confirm.Round
		say(true, "confirm part%d", o.Confirm.Files[0].Hash[0])
	}
	return said
}
