package web_test

import (
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"braid/internal/lab/tier"
	"braid/internal/serve/web"
)

// The steps share one browser, which is slow to start.
func TestThePageAnswersAnOperatorsQuestions(t *testing.T) {
	tier.Slow(t)
	night := new(smallNight)
	server := httptest.NewServer(web.Dashboard(night, night.dial))
	defer server.Close()
	b := open(t, server.URL)
	checkTheNightsEnd(b)
	checkWhatIsLateOrStale(b)
	checkJobsThatHaveEnded(b)
	checkFindingJobs(b)
	checkOnAPhone(b)

	night.cutOff.Store(true)
	b.shows("#findings", "^Site hamburg seems to be cut off, so its list of jobs is old")
	b.has(1, "#findings p")
	b.shows("#summary", "1/4 sites3/7 nodes")
	b.gives("document.querySelector('#forecast').checkVisibility()", "false")
}

func (b browser) choose(job string) { b.gives(fmt.Sprintf("location.hash = %q", job), "") }

func checkTheNightsEnd(b browser) {
	b.shows("#summary", "^1 running3 waiting2 at risk3 finished1 failed")
	b.shows(".headline", "^Expected to end at 03:40, in about 40 min. The link from mumbai to hamburg sets the pace.$")
	b.shows(".chain", ": fraud-join 03:25 → fraud-report[a-z-]* 03:40$")
	b.shows(".left-out", `^2 jobs not counted \(`+lagosIsLate+`\): scan-totals, scan-report$`)
	b.shows(".causes", "^Waiting:2 "+lagosIsLate)
}

func checkWhatIsLateOrStale(b browser) {
	b.has(2, ".table")
	b.shows(".table", "^scanschicago 12 min agoday=2027-01-04.*lagos lateday=2027-01-03.*Site lagos has not loaded")
	b.has(1, ".sites .held")
	b.choose("late")
	b.shows(".remedies li", "^The job starts once that is loaded.$")
	b.shows(".remedies code", "^braid seal scans day=2027-01-04$")

	b.shows("#stale", "inventory-count was made 31 min ago, and payments has gained or lost rows")
	b.shows(`a.row[href="#stock"] .words`, "^stale")
	b.choose("stock")
	b.shows("#job .owed", "^Its output is stale: payments")
}

func checkJobsThatHaveEnded(b browser) {
	b.choose("slow")
	b.shows(".verdict", "759,965 rows.* It waited 45 s for site lagos, which was out of reach.$")
	b.shows(".history", "^Where its 60 s went, with 12 s of CPU.*group by route60 s.*the link from lagos to hamburg6.0 s")
	b.gives("document.querySelector('.history .held .past').style.cssText", "^left: 0%; width: 75%;$")
	b.shows(".traffic", "Sent 7.0 MB in alllagos → hamburg5.0 MBchicago → hamburg2.0 MB$")
	b.photograph("wide")

	b.choose("old")
	b.shows(".verdict", `^Finished. It has no output \(dropped: by ana\).$`)

	b.choose("bad")
	b.shows(".history", "Stage: group by code")
	b.gives("document.querySelector('.verdict').innerText", "to INT32\nmend it, and run braid retry bad.$")
	b.fitsItsWindow()
}

func checkFindingJobs(b browser) {
	b.choose("nonesuch")
	b.shows("#job", "^No job on this page has the id or name nonesuch")
	b.choose("route-rollup")
	b.shows("#job .title", "id slow$")
	b.do(chromedp.SendKeys("#filter", "held"))
	b.has(2, "a.row")
	b.reload()
	b.has(2, "a.row")
	b.gives("document.querySelector('#filter').value", "^held$")
	b.gives("sessionStorage.clear()", "")
}

func checkOnAPhone(b browser) {
	const jobIsInSight = "Math.abs(document.querySelector('#job').getBoundingClientRect().top - 200) < 300"
	b.do(chromedp.EmulateViewport(390, 844))
	b.choose("bad")
	b.gives("history.scrollRestoration = 'manual'", "")
	b.reload()
	b.has(8, "a.row")
	b.has(2, ".table")
	b.gives(jobIsInSight, "true")
	b.fitsItsWindow()

	b.gives(`(scrollTo(0, 0), document.querySelector('a.row[href="#slow"]').click())`, "")
	b.shows(".history", "group by route")
	b.gives(jobIsInSight, "true")
	b.fitsItsWindow()
	b.gives("[...document.querySelectorAll('.row .name, .row .words')].filter(e => e.scrollWidth > e.clientWidth).length", "^0$")
	b.gives(`(boxes => boxes.length > 4 && !boxes.some(a => boxes.some(b => a !== b && a.top === b.top && a.left <= b.left && b.left < a.right)))
		([...document.querySelectorAll('.axis .track > *')].map(label => label.getBoundingClientRect()))`, "true")
	b.photograph("narrow")
}

func (b browser) fitsItsWindow() {
	b.t.Helper()
	b.gives("document.documentElement.scrollWidth - document.documentElement.clientWidth", "^0$")
}

// reload returns once the old page has gone, so that nothing of it can satisfy a check.
func (b browser) reload() {
	b.t.Helper()
	b.gives("window.isOld = true", "true")
	b.do(chromedp.Reload())
	b.gives("window.isOld", "undefined")
}
