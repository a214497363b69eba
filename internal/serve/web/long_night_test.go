package web_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/serve/survey"
	"braid/internal/serve/web"
)

// A longNight is made up. At 3 a.m. it has more jobs than the page lists, of which one began two days before.
type longNight struct{ smallNight }

const martID = "0123456789ab"

func (n *longNight) Look(ctx context.Context) survey.Picture {
	p := n.smallNight.Look(ctx)
	p.Jobs, p.Forecast = nil, survey.Forecast{}
	add := func(j survey.Job) {
		j.User, j.Driver = "ana", "hamburg"
		p.Jobs = append(p.Jobs, j)
	}
	add(survey.Job{ID: martID, Listed: "mart.routes", State: ledger.Running, Submitted: minute(-30 * 60), Deadline: minute(50 * 60), Expected: minute(20)})
	for i := range 8 + 505 {
		j := survey.Job{ID: tabledb.JobID(fmt.Sprint("j", i)), State: ledger.Finished, Submitted: minute(float64(i-600) / 2), Ended: minute(float64(i-598) / 2)}
		if i < 8 {
			j.State, j.Note = ledger.Failed, "a bad row"
		}
		add(j)
	}
	add(survey.Job{ID: "short", Name: "totals", State: ledger.Finished, Submitted: minute(-9), Ended: minute(-8), Warnings: []string{"site lagos may have rows that it lacks"}})
	for i, note := range []string{
		lagosIsLate, lagosIsLate + "; site mumbai has not loaded day=2027-01-04 of table scans", "site osaka has been dark for 9m, and its input is not mapped",
		"site chicago has not sealed day=2027-01-04 of table payments", "site sydney has delivered table clicks only up to 2027-01-04 11:00 UTC, and the job needs more",
		"no second site can be reached to keep a copy of the output", "job " + martID + ", which it comes after, has not finished",
	} {
		add(survey.Job{ID: tabledb.JobID(fmt.Sprint("w", i)), State: ledger.Waiting, Submitted: minute(-5), Held: i < 6, Note: note})
	}
	p.Tonight = survey.Tonight{Since: minute(-30 * 60), Jobs: 522, Ended: 514, Done: 0.724, Ahead: survey.Ahead{Slices: 41, Bytes: 98e9}}
	return p
}

func (n *longNight) Run(ctx context.Context, id tabledb.JobID) (survey.Run, error) {
	run, err := n.hardNight.Run(ctx, id)
	run.Stages[1].Shares[0].Batches = 9
	return run, err
}

func (n *longNight) dial(context.Context) (web.Service, error) { return n, nil }

func (*longNight) Status(context.Context, string) (*api.JobStatus, error) {
	s := &api.JobStatus{
		Waits:  []*api.Wait{{Cause: "link", Site: "sydney", ToSite: "lagos", Began: stamp(-9), Length: durationpb.New(time.Minute), Text: "the link from sydney to lagos"}},
		Stages: []*api.StageStatus{{Reuse: []*api.Reuse{{Table: "scans", Slices: 4, InputBytes: 100e9, ReusedBytes: 96e9}}}},
		Links:  []*api.LinkTraffic{{From: "sydney", To: "lagos", Bytes: 1e3}},
	}
	for i := range 11 {
		s.Links = append(s.Links, &api.LinkTraffic{From: string(sites[i%6]), To: string(sites[(i%6+1+i/6)%7]), Bytes: int64(i+1) * 1e6})
	}
	return s, nil
}

func (n *longNight) TablesWithLateSites(ctx context.Context) ([]*api.Table, error) {
	tables, err := n.smallNight.TablesWithLateSites(ctx)
	for i, site := range tables[0].Sites {
		site.Watermark = stamp([]float64{-15, -15, -16 * 60, -20}[i])
	}
	return tables, err
}

func TestALongNightHidesNothing(t *testing.T) {
	tier.Slow(t)
	night, revoked := new(longNight), new(atomic.Bool)
	page := web.Dashboard(night, night.dial)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if revoked.Load() {
			http.Error(w, "a stranger", http.StatusUnauthorized)
		} else {
			page.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	b := open(t, server.URL)
	b.do(chromedp.EmulateViewport(1280, 900))
	emulate(b, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: "Asia/Tokyo"})
	b.shows("#summary", "506 finished8 failed.*03:00:00 on 5 Jan; all times are UTC$")
	b.has(8, "a.row.failed")
	b.shows(".progress", "^About 72% of the work is done: 514 of the 522 jobs since 21:00 on 3 Jan have ended. 98 GB .* 41 slices.$")
	b.shows("#night .axis", "4 Jan12:00")
	checkEveryCause(b)
	checkJobsOfALongNight(b)
	b.shows(".table + .table", "lagos.*complete up to 11:00 on 4 Jan lowestmumbai.*complete up to 02:40$")
	b.shows(".made tbody", "^mart.routes partialana12,0003.0 MB$")
	b.gives(tooFaint, "^$")
	b.photograph("long-night")
	emulate(b, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: "dark"}}})
	b.gives("getComputedStyle(document.body).color", "227, 232, 239")
	b.gives(tooFaint, "^$")
	b.photograph("long-night-dark")

	b.do(chromedp.SendKeys("#filter", "mart.r"))
	b.shows("a.row", "^mart.routes")
	revoked.Store(true)
	b.shows("#findings p", "^Your token is no longer accepted")
}

func emulate[P any](b browser, command cdp.Command[P, cdp.Empty], params P) {
	if _, err := chromedp.Call(b.ctx, command, params); err != nil {
		b.t.Fatal(err)
	}
}

func checkEveryCause(b browser) {
	b.has(7, ".causes button")
	b.shows(".causes", "^Waiting:2 "+lagosIsLate+"1 .*site mumbai has not loaded.*1 job mart.routes$")
	b.gives("(box => box.scrollHeight - box.clientHeight)(document.querySelector('.causes'))", "^0$")
}

func checkJobsOfALongNight(b browser) {
	b.choose("w6")
	b.shows(`.verdict a[href="#`+martID+`"]`, "^mart.routes$")
	b.choose("mart.routes")
	b.shows("#job .title", "submitted by ana at 21:00:00 on 3 Jan · expected at 03:20:00 · due at 05:00:00 on 7 Jan")
	b.shows(".reuse", "^96% of its input from scans was shuffled ahead")

	b.choose("j0")
	b.shows("#job", "had not been reduced when the job ended.*stopped while mapping")
	b.gives("/may still|are being|under way|yet|once the map/.test(document.querySelector('#job').textContent)", "false")

	b.choose("short")
	b.shows(`a.row[href="#short"] .words`, "^warning")
	b.shows(".warnings", "^Warning: site lagos may have rows that it lacks.$")
	b.has(12, ".traffic tbody tr")
	b.shows(".traffic tbody tr", "^sydney → lagos slow1.0 kB$")
}

// tooFaint lists the texts whose contrast with what lies behind them is under WCAG's 4.5. A canvas mixes the colours.
const tooFaint = `(() => {
	const canvas = new OffscreenCanvas(1, 1).getContext('2d', {willReadFrequently: true});
	const paint = colour => {
		canvas.fillStyle = colour;
		canvas.fillRect(0, 0, 1, 1);
	};
	const behind = element => element && (behind(element.parentElement), paint(getComputedStyle(element).backgroundColor));
	const light = () => [0.2126, 0.7152, 0.0722].reduce((sum, share, i) => {
		const c = canvas.getImageData(0, 0, 1, 1).data[i] / 255;
		return sum + share * (c <= 0.04045 ? c / 12.92 : ((c + 0.055) / 1.055) ** 2.4);
	}, 0.05);
	const hasText = element => element instanceof HTMLElement && element.checkVisibility() && [...element.childNodes].some(node => node.data?.trim());
	return [...document.querySelectorAll('body *')].filter(hasText).filter(element => {
		const back = (behind(element), light()), front = (paint(getComputedStyle(element).color), light());
		return Math.max(back, front) / Math.min(back, front) < 4.5;
	}).map(element => element.textContent);
})()`
