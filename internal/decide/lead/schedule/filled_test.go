package schedule_test

import (
	"testing"
	"time"

	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// Another program fills a disk in two steps. After the first a job is refused. The second comes
// while its next tasks run, of which all but one long one are refused too.
func TestADiskThatIsFilledUnderARunningTaskFailsNoJob(t *testing.T) {
	d := newDisk(t, 1000*mb)
	job := d.submit("job", 10, 50*mb, 0)
	d.run(lead.Tick)
	d.free = 40 * mb
	for d.run(2 * time.Second); len(d.running) == 0; {
		d.run(lead.Tick)
	}
	job.hangs, d.free = true, 0
	d.run(lead.Tick)
	for ; len(d.running) > 1; d.running = d.running[1:] {
		d.Heard("a/0", lead.News{Outcomes: []lead.Outcome{{Task: d.running[0].ID, Fault: lead.Full}}})
	}
	for ; d.now < time.Minute; d.run(lead.Tick) {
		if job.shortage.State == order.Exhausted {
			t.Fatalf("at %v a job that needs half of the disk was told that it does not fit, though another program has filled it", d.now)
		}
	}
}
