package web_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/serve/survey"
	"braid/internal/serve/web"
)

const markup = `<img src=x onerror="throw 1">`

// A hardNight is made up: 1,000 nodes and 200 jobs at 3 a.m., with one site dark.
type hardNight struct{}

var sites = []piece.Site{"chicago", "hamburg", "lagos", "mumbai", "osaka", "santiago", "sydney"}

func (hardNight) Vitals() survey.Vitals { return survey.Vitals{} }

func (hardNight) Look(context.Context) survey.Picture {
	p, draw := survey.Picture{Node: "hamburg/1", Now: time.Date(2027, 1, 5, 3, 0, 0, 0, time.UTC)}, rand.New(rand.NewPCG(1, 2))
	for i, from := range sites {
		up := []int{200, 300, 40, 150, 170, 60, 78}[i]
		p.Sites = append(p.Sites, survey.Site{Name: from, Nodes: up, Dark: from == "lagos", Census: survey.Census{Up: up, Slots: 8 * up, Busy: draw.IntN(8 * up)}})
		p.Seats = append(p.Seats, survey.Seat{Node: piece.Node(from + "/0"), Votes: true, Serving: from != "lagos", Phase: "not answering"})
		for _, to := range sites {
			link := survey.Link{From: from, To: to, Rate: []int64{5e6, 20e6, 50e6, 125e6, 250e6}[draw.IntN(5)], Down: from == "lagos" || to == "lagos"}
			if !link.Down {
				link.Flow, link.Backlog = link.Rate*draw.Int64N(100)/100, link.Rate*draw.Int64N(3000)
			}
			if from != to {
				p.Links = append(p.Links, link)
			}
		}
	}
	p.Sites[6].Nodes, p.Sites[6].Absent = 80, []piece.Node{"sydney/7", "sydney/31"}
	for i := range 200 {
		j := survey.Job{ID: tabledb.JobID(fmt.Sprint("j", i)), Name: fmt.Sprint("report-", i), User: "ana", Driver: "osaka", State: ledger.Finished}
		j.Submitted = p.Now.Add(time.Duration(i-200) * time.Minute)
		if j.Ended = j.Submitted.Add(time.Duration(draw.IntN(2400)) * time.Second); j.Ended.After(p.Now) || i%25 == 0 {
			j.State, j.Ended, j.Expected, j.Deadline = ledger.Running, time.Time{}, p.Now.Add(time.Duration(1+draw.IntN(60))*time.Minute), p.Now.Add(2*time.Hour)
		}
		p.Jobs = append(p.Jobs, j)
	}
	p.Jobs[0].Held, p.Jobs[0].Expected, p.Jobs[0].Note = true, time.Time{}, "site lagos has been dark for 9m"
	p.Jobs[25].Late, p.Jobs[25].Expected, p.Jobs[25].Note = 1500, p.Jobs[25].Deadline.Add(25*time.Minute), "it waits most for the link from osaka to sydney"
	p.Jobs[1].Name, p.Jobs[1].State = markup, ledger.Failed
	return p
}

func (hardNight) Run(_ context.Context, id tabledb.JobID) (survey.Run, error) {
	draw := rand.New(rand.NewPCG(3, 4))
	stage := survey.Stage{Title: "join of " + string(id), Groups: 24_000, Stride: 100, Median: 40e6, Largest: 400e6, Shares: make([]survey.Share, len(sites)),
		Whys: []survey.Why{{Text: "it is the cheapest site for the group", Groups: 16_000}}, Moved: 9,
		Moves: []survey.Move{{After: 700, From: "osaka", To: "mumbai", Why: "a link would have made it late", Groups: 9}}}
	for i := range 240 {
		site := draw.IntN(len(sites))
		stage.Bars = append(stage.Bars, survey.Bar{From: fmt.Sprint(i), Before: fmt.Sprint(i + 1), Bytes: 40e6 + draw.Int64N(60e6), First: site, Reducer: site, Copy: -1, Bound: i%3 > 0, Done: i%3 > 1})
		stage.Shares[site] = survey.Share{Mapped: 9, Batches: 9, Holds: 1e11, Reduces: stage.Shares[site].Reduces + 4e9, Groups: 1}
	}
	stage.Bars[100].Bytes = stage.Largest
	return survey.Run{SQL: markup, Sites: sites, Stages: []survey.Stage{stage, {Title: "order by card", Shares: make([]survey.Share, len(sites))}}}, nil
}

func TestAHardNightShowsItsTroubleFirst(t *testing.T) {
	tier.Slow(t)
	server := httptest.NewServer(web.Dashboard(hardNight{}, new(smallNight).dial))
	defer server.Close()
	b := open(t, server.URL)
	b.has(200, "a.row")
	b.shows("#summary", "2 at risk.*1 failed6/7 sites958/1000 nodes6/7 ledger voters")
	b.shows("#findings p", "^Site lagos is dark")
	b.shows("a.row", "^report-25will be 25 min late$")
	b.shows("a.row + a.row", "^report-0held up$")
	b.shows(".site.dark .name", "^lagos$")
	b.shows(".site:last-of-type .bad", "^2 of 80 down$")
	b.has(12, ".link.down")

	b.shows(".verdict", "^It waits most for the link from osaka to sydney.$")
	b.has(240, ".strip span")
	b.shows(".notes", "After 12 min: osaka → mumbai, 9 groups.*10.0 times")
	b.shows(".range", "^Keys from 100 up to 101 .400 MB. are being reduced at")
	b.photograph("hard-night")
	b.do(chromedp.Click(`[data-bar="3"]`))
	b.shows(".range", "^Keys from 3 up to 4 .* may still move")

	b.has(200, ".outline a")
	b.shows(".causes", "^Waiting:1 site lagos is dark1 for the link from osaka to sydney$")
	b.do(chromedp.Click(".causes button"))
	b.has(1, "a.row")
	b.do(chromedp.Click(".causes button"))
	b.has(200, "a.row")

	b.do(chromedp.SendKeys("#filter", "failed"))
	b.has(1, "a.row")
	b.do(chromedp.Click("a.row"))
	b.shows("#job h3", "join of j1")
	b.shows("#job h2", "^"+markup)
	b.has(0, "main img")

	server.Close()
	b.shows("#findings p", "^No answer from the node")
}
